#include "layers/search.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/hooks.h"
#include "base/prefetch.h"
#include "table/block.h"

namespace varve {
namespace {

// The processor fetches the rest of a longer payload by itself, once the copy is under way.
constexpr size_t kPrefetchedPayloadBytes = 1 * kKiB;

// Larger blocks are rare, and are left to a load.
constexpr size_t kMostResidentBytes = 24 * kKiB;

}  // namespace

void Search::Advance(const Group& searches) {
  if (searches.size() > 1) PrefetchIngest(searches);
  for (Search* search : searches) {
    if (search->stage_ == Stage::kNew) search->SearchIngest();
  }
  for (Search* search : searches) {
    if (search->stage_ == Stage::kIngestDone) search->EnterNextTable();
  }
  const auto descending = [](const Search* search) { return search->stage_ == Stage::kDescending; };
  while (std::ranges::any_of(searches, descending)) {
    DescendInMemory(searches);
    for (Search* search : searches) {
      if (search->stage_ == Stage::kMissed) search->ReadResident();
    }
  }
  for (Search* search : searches) search->CopyRow();
}

Task<> Search::Finish() {
  for (Advance({this}); !over();) {
    const Result<Bytes> block = co_await storage().cache->Load(lookup_.wanted(), Block::Decode);
    const bool missing = block.Is(ErrorCode::kNotFound);
    if (missing) REACHED("snapshot.table_missing");
    if (block.ok()) {
      Feed(Block::Of(block->view()));
    } else if (missing && PLANTED_BUG("missing_table_is_absent")) {
      EnterNextTable();
    } else {
      End(block.error());
    }
    Advance({this});
  }
}

// It goes by the first search's View and space, which the others nearly always share.
void Search::PrefetchIngest(const Group& searches) {
  const Search& first = *searches.front();
  for (const auto& generation : first.view_.generations) {
    boost::container::static_vector<uint64_t, kGroupSize> hashes;
    for (const Search* search : searches) {
      if (generation->after_ts() < search->lookup_.at()) hashes.push_back(search->lookup_.hash());
    }
    generation->PrefetchKeys(first.space_, {hashes.data(), hashes.size()});
  }
}

void Search::DescendInMemory(const Group& searches) {
  MemoryCache::Reader memory(searches.front()->storage().cache->memory());
  while (DescendOneLevel(searches, memory)) {
  }
  for (Search* search : searches) search->CopyRow();
}

// False if no search could.
bool Search::DescendOneLevel(const Group& searches, MemoryCache::Reader& memory) {
  Group descending;
  boost::container::static_vector<PieceKey, kGroupSize> wanted;
  for (Search* search : searches) {
    if (search->stage_ != Stage::kDescending) continue;
    descending.push_back(search);
    wanted.emplace_back(search->lookup_.wanted());
  }
  for (int hop = 0; wanted.size() > 1 && hop < MemoryCache::kHops; ++hop) {
    for (const PieceKey& key : wanted) memory.Prefetch(key, hop);
  }
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (const Bytes* block = memory.Find(wanted[i])) {
      descending[i]->block_ = block->view();
      Prefetch(block->data(), std::min(block->size(), kUsualHeadBytes));
    } else {
      descending[i]->stage_ = Stage::kMissed;
    }
  }
  for (Search* search : descending) {
    if (search->stage_ == Stage::kDescending) search->Feed(Block::Of(search->block_));
  }
  return !descending.empty();
}

void Search::SearchIngest() {
  for (const auto& generation : view_.generations | std::views::reverse) {
    if (generation->after_ts() >= lookup_.at()) continue;
    if (const auto row = generation->Find(space_, lookup_.key(), lookup_.hash(), lookup_.at())) {
      return Take(*row);
    }
  }
  stage_ = Stage::kIngestDone;
  ChooseTables();
}

// Choosing several at once lets their hash indexes be fetched side by side.
void Search::ChooseTables() {
  const std::span<const OpenRun> runs = view_.checkpoint->runs(space_);
  while (next_run_ < runs.size() && tables_.size() < tables_.capacity()) {
    if (const OpenTable* table = lookup_.Choose(runs[next_run_++])) tables_.push_back(table);
  }
  std::ranges::reverse(tables_);
}

void Search::EnterNextTable() {
  stage_ = Stage::kDescending;
  do {
    if (tables_.empty()) ChooseTables();
    if (tables_.empty()) return End(std::optional<Version>());
    lookup_.Start(*tables_.back());
    tables_.pop_back();
  } while (!lookup_.wants_block());
}

// Most data blocks that miss are wanted only once. So a first miss takes its row from the stack,
// and only a second pays for a whole decoded copy and an eviction. Bytes that fail their check are
// left to a load, which can replace a damaged copy.
void Search::ReadResident() {
  stage_ = Stage::kWaiting;
  const Piece piece = lookup_.wanted();
  Cache& cache = *storage().cache;
  std::array<char, kMostResidentBytes> buffer;  // NOLINT(*-member-init)
  if (piece.size > buffer.size() || !cache.ReadResident(piece, buffer.data())) return;
  const std::string_view stored(buffer.data(), piece.size);
  const std::span<char> scratch = std::span(buffer).subspan(piece.size);
  const Result<Block> block = Block::Check(storage().sealer(), piece, stored);
  if (!block.ok()) {
    REACHED("search.resident_block_damaged");
    return;
  }

  const PieceKey key(piece);
  if (lookup_.wants_rows() && block->tail_size() <= scratch.size() &&
      !cache.memory().MissedBefore(key)) {
    REACHED("search.read_in_passing");
    Feed(*block, scratch);
    CopyRow();
  } else if (const Result<Bytes> decoded = block->Decoded(piece, stored); decoded.ok()) {
    REACHED("search.resident_block_kept");
    cache.memory().Add(key, *decoded, decoded->size());
    Feed(Block::Of(decoded->view()));
    CopyRow();
  }
}

void Search::Feed(const Block& block, std::span<char> scratch) {
  if (const Status fed = lookup_.Feed(block, scratch); !fed.ok()) {
    End(fed.error());
  } else if (const std::optional<RowView>& row = lookup_.found()) {
    Take(*row);
  } else if (lookup_.wants_block()) {
    stage_ = Stage::kDescending;
  } else {
    EnterNextTable();
  }
}

void Search::End(Outcome outcome) {
  stage_ = Stage::kEnded;
  outcome_ = std::move(outcome);
}

void Search::Take(const RowView& row) {
  Prefetch(row.payload.data(), std::min(row.payload.size(), kPrefetchedPayloadBytes));
  stage_ = Stage::kEnded;
  row_ = row;
}

// A copy touches no count that other threads use, and keeps no other rows in memory.
void Search::CopyRow() {
  if (const std::optional<RowView> row = std::exchange(row_, std::nullopt)) {
    Bytes payload = buffer_ != nullptr ? buffer_->Copy(row->payload) : Bytes::Copy(row->payload);
    outcome_.emplace(Version{row->ts, row->kind, std::move(payload)});
  }
}

}  // namespace varve
