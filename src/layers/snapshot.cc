// Reads of one key's value. scan.cc has the reads that take a cursor.
#include "layers/snapshot.h"

#include <utility>

#include "table/blob.h"
#include "table/blob_format.h"
#include "table/blob_ranges.h"

namespace varve {
namespace {

bool IsLarge(const std::optional<Version>& row) { return row && IsPointer(row->kind); }

// A short part of a value must not keep the rest of its row, or of its chunks, in memory.
void Trim(Entry& entry) {
  if (entry.value.size() > 2 * kBlobChunkBytes) return;
  entry.value = entry.value.empty() ? Bytes() : Bytes::Copy(entry.value.view());
}

}  // namespace

Status Snapshot::Charge(size_t overhead) const {
  if (reservation_ == nullptr) return kOk;
  const uint64_t found = transfer_bytes_ - std::exchange(charged_bytes_, transfer_bytes_);
  return reservation_->Charge(ReadBudget::kCopies * found + overhead);
}

Status Snapshot::ChargeFor(uint64_t bytes, size_t copies, size_t overhead) const {
  std::atomic_ref(transfer_bytes_).store(transfer_bytes_ + bytes, std::memory_order_relaxed);
  charged_bytes_ += bytes;
  if (copies == 1 && reservation_ != nullptr) reservation_->NoteShared(bytes);
  return Charge(copies * bytes + overhead);
}

Status Snapshot::MayFetch() const { return refusal_ == nullptr ? kOk : Status(refusal_()); }

Status Snapshot::MayFetch(const BlobPointer& value) const {
  return refusal_ != nullptr && IsInMemory(view_->checkpoint->storage(), value) ? kOk : MayFetch();
}

Result<Snapshot> Snapshot::At(ViewPtr view, Timestamp ts) {
  RETURN_IF_ERROR(CheckRetained(ts, *view->state));
  if (ts > view->applied_ts()) {
    return MakeError(ErrorCode::kNotYet, "timestamp {} is after the newest applied here, {}", ts,
                     view->applied_ts());
  }
  return Snapshot(std::move(view), ts);
}

Task<Result<std::optional<Version>>> Snapshot::Find(Space space, std::string_view key) const {
  Search search(*view_, space, key, ts_);
  co_await search.Finish();
  co_return std::move(search.outcome());
}

bool Snapshot::IsAtHand(Search& search) {
  return search.over() && search.outcome().ok() && !IsLarge(*search.outcome());
}

Entry Snapshot::TakeEntry(Search& search, const ValueRange& part) const {
  std::optional<Version>& row = *search.outcome();
  if (!row || !PresentAt(row->view(), ts_)) return {};
  const size_t start = row->view().body_offset();
  const uint64_t size = row->payload.size() - start;
  const ValueRange taken = part.Of(size);
  const Timestamp expires_ts = row->view().expires_ts();
  Entry entry{row->ts, std::move(row->payload).Slice(start + taken.offset, taken.size), size,
              expires_ts};
  transfer_bytes_ += taken.size;
  if (taken.size < size) Trim(entry);
  return entry;
}

Task<Result<Entry>> Snapshot::Get(Search search, ValueRange part) const {
  if (!search.over()) {
    CO_RETURN_IF_ERROR(MayFetch());
    co_await search.Finish();
  }
  if (IsAtHand(search)) co_return TakeEntry(search, part);

  CO_ASSIGN_OR_RETURN(const std::optional<Version> row, std::move(search.outcome()));
  const Version& large = row.value();  // NOLINT(bugprone-unchecked-optional-access)
  if (!PresentAt(large.view(), ts_)) co_return Entry();
  CO_ASSIGN_OR_RETURN(const BlobPointer pointer, DecodeBlobPointer(large.view().body()));
  Entry entry{.version = large.ts,
              .value_size = pointer.value_size,
              .expires_ts = large.view().expires_ts()};
  if (const ValueRange taken = part.Of(pointer.value_size); taken.size > 0) {
    CO_RETURN_IF_ERROR(MayFetch(pointer));
    // A whole value that is checked in one turn is held twice only for that turn, and its reply
    // shares it.
    const bool held_once =
        taken.size == pointer.value_size && taken.size <= kChunksInATurn * kBlobChunkBytes;
    CO_RETURN_IF_ERROR(ChargeFor(taken.size, held_once ? 1 : ReadBudget::kCopies));
    view_->checkpoint->storage().cache->NoteKey(PieceOf(pointer), search.key());
    CO_ASSIGN_OR_RETURN(entry.value, co_await ReadBlobValue(view_->checkpoint->storage(), pointer,
                                                            taken.offset, taken.size));
    if (entry.value.size() < entry.value_size) Trim(entry);
  }
  co_return entry;
}

}  // namespace varve
