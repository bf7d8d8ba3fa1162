#include "table/window_stream.h"

#include <algorithm>

#include "base/hooks.h"

namespace varve {
namespace {

// A long lead is read in this many windows, which is as many large gets as go to S3 at once.
constexpr uint64_t kWindowsAhead = 8;
constexpr uint64_t kMostPagesAhead = 2;

// The part of `block` that lies in each of `windows`, joined.
Window Join(const Piece& block, const std::vector<Window>& windows) {
  const auto fill = [&](char* out) {
    for (const auto& [piece, bytes] : windows) {
      const uint64_t begin = std::max(piece.offset, block.offset);
      const uint64_t end = std::min(piece.offset + piece.size, block.offset + block.size);
      bytes.view().copy(out + (begin - block.offset), end - begin, begin - piece.offset);
    }
  };
  return {block, Bytes::Fill(block.size, fill)};
}

}  // namespace

uint64_t WindowStream::Begin(const Piece& piece) const {
  return reverse_ ? piece.object_size - piece.offset - piece.size : piece.offset;
}

bool WindowStream::HasPassed(const Piece& block) const {
  return block.object == table_ && !slots_.empty() &&
         Begin(block) < Begin(slots_.front().read.piece());
}

bool WindowStream::HasAskedFor(const Piece& block) const {
  return block.object == table_ && !slots_.empty() && End(block) <= requested_to_;
}

void WindowStream::Prime(const Storage& storage, const Piece& region, uint64_t lead_bytes,
                         uint64_t window_bytes) {
  const uint64_t end = region.offset + region.size;
  Piece start = region;
  start.offset = reverse_ ? end : region.offset;
  start.size = 0;
  MoveTo(start, 0);
  lead_bytes_ = lead_bytes;
  Request(storage, start, {.window_bytes = window_bytes, .limit = reverse_ ? region.offset : end});
}

Task<Result<Window>> WindowStream::Read(const Storage& storage, Piece block, Options options) {
  MoveTo(block, options.window_bytes);
  const bool begun_earlier = !slots_.empty();
  Request(storage, block, options);
  Result<Window> window = co_await Gather(storage.tuning, block, options);
  if (!window.ok() && begun_earlier) {
    // Whatever made it fail may be long over.
    REACHED("scan.early_read_failed");
    slots_.clear();
    lead_bytes_ = 0;
    co_return co_await Read(storage, block, options);
  }
  if (window.ok()) Request(storage, block, options);  // The lead may have grown.
  co_return window;
}

void WindowStream::MoveTo(const Piece& block, uint64_t near_bytes) {
  if (block.object != table_ || HasPassed(block)) {
    slots_.clear();
  } else if (Begin(block) > requested_to_ + near_bytes) {
    lead_bytes_ = 0;  // The cursor leaps over what is read ahead.
  }
  table_ = block.object;
  if (slots_.empty() || Begin(block) > requested_to_) {
    slots_.clear();
    requested_to_ = Begin(block);
  }
  // A page that goes backward begins with a seek of the last page's key, in the block before.
  const uint64_t kept_bytes = reverse_ ? 2 * block.size : 0;
  while (!slots_.empty() && End(slots_.front().read.piece()) + kept_bytes <= Begin(block)) {
    slots_.pop_front();
  }
}

void WindowStream::Request(const Storage& storage, const Piece& block, const Options& options) {
  const uint64_t limit = std::min(options.limit, block.object_size);
  const uint64_t stop = std::max(End(block), reverse_ ? block.object_size - limit : limit);
  const uint64_t window_bytes = std::max(options.window_bytes, lead_bytes_ / kWindowsAhead);
  while (requested_to_ < std::min(stop, End(block) + lead_bytes_)) {
    const bool needed = requested_to_ < End(block);
    // Unless the pool holds the earlier windows too, this one would be dropped with them.
    if (!needed && !Settle(*storage.read_ahead)) break;
    const uint64_t size =
        needed ? std::max(options.window_bytes, options.needed_bytes) : window_bytes;
    const uint64_t end = std::min(stop, std::max(End(block), requested_to_ + size));
    Piece piece = block;
    piece.size = end - requested_to_;
    piece.offset = reverse_ ? block.object_size - end : requested_to_;
    ReadAheadPool::Room room = needed ? nullptr : storage.read_ahead->Take(piece.size);
    if (!needed && !room) break;
    slots_.emplace_back(piece, storage.cache->ReadStored(piece, options.lane), std::move(room));
    requested_to_ = end;
    // Such a read was done on this thread, and more of them would make a long turn.
    if (!needed && slots_.back().read.ready()) break;
  }
  exhausted_ = requested_to_ >= stop;
}

Task<Result<Window>> WindowStream::Gather(const StorageTuning& tuning, Piece block,
                                          Options options) {
  std::vector<Window> windows;
  for (Slot& slot : slots_) {
    if (Begin(slot.read.piece()) >= End(block)) break;
    if (End(slot.read.piece()) <= Begin(block)) continue;
    const bool waits = !slot.read.ready();
    CO_ASSIGN_OR_RETURN(Bytes bytes, co_await slot.read.Wait());
    windows.push_back({slot.read.piece(), std::move(bytes)});
    if (waits && options.least_lead_bytes > 0) {
      lead_bytes_ = LeadAfterWait(lead_bytes_, slot.read.took(), options.least_lead_bytes,
                                  kMostPagesAhead * tuning.page_bytes);
    }
  }
  co_return windows.size() == 1 ? std::move(windows.front()) : Join(block, windows);
}

bool WindowStream::Settle(ReadAheadPool& pool) {
  return std::ranges::all_of(slots_, [&](Slot& slot) {
    if (!slot.room) slot.room = pool.Take(slot.read.piece().size);
    return slot.room != nullptr;
  });
}

}  // namespace varve
