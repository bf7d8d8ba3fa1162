#include "layers/search.h"

#include <algorithm>
#include <ranges>

#include "base/hooks.h"
#include "base/prefetch.h"
#include "table/block.h"

namespace varve {
namespace {

// The processor fetches the rest of a longer payload by itself, once the copy is under way.
constexpr size_t kPrefetchedPayloadBytes = 1 * kKiB;

}  // namespace

void Search::Advance(const Group& searches) {
  if (searches.size() > 1) PrefetchIngest(searches);
  for (Search* search : searches) {
    if (!std::exchange(search->begun_, true)) search->SearchIngest();
  }
  MemoryCache::Reader memory(searches.front()->cache().memory());
  while (DescendOneLevel(searches, memory)) {
  }
  for (Search* search : searches) search->CopyRow();
}

Task<> Search::Finish() {
  for (Advance({this}); !over();) {
    const Result<Bytes> block = co_await cache().Load(lookup_.wanted().value(), Block::Decode);
    const bool missing = block.Is(ErrorCode::kNotFound);
    if (missing) REACHED("snapshot.table_missing");
    stopped_ = false;
    if (block.ok()) {
      Feed(block->view());
    } else if (missing && PLANTED_BUG("missing_table_is_absent")) {
      EnterNextRun();
    } else {
      outcome_ = block.error();
      co_return;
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

// False if no search could.
bool Search::DescendOneLevel(const Group& searches, MemoryCache::Reader& memory) {
  Group descending;
  boost::container::static_vector<PieceKey, kGroupSize> wanted;
  for (Search* search : searches) {
    if (!search->descending()) continue;
    descending.push_back(search);
    wanted.emplace_back(search->lookup_.wanted().value());
  }
  for (int hop = 0; wanted.size() > 1 && hop < MemoryCache::kHops; ++hop) {
    for (const PieceKey& key : wanted) memory.Prefetch(key, hop);
  }
  for (size_t i = 0; i < wanted.size(); ++i) {
    const Bytes* block = memory.Find(wanted[i]);
    descending[i]->stopped_ = block == nullptr;
    if (block == nullptr) continue;
    descending[i]->block_ = block->view();
    Prefetch(block->data(), std::min(block->size(), kUsualHeadBytes));
  }
  for (Search* search : descending) {
    if (!search->stopped_) search->Feed(search->block_);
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
  EnterNextRun();
}

void Search::EnterNextRun() {
  const std::vector<Run>& runs = view_.checkpoint->manifest().tree.runs(space_);
  lookup_.Start({});
  while (!lookup_.wanted() && next_run_ < runs.size()) lookup_.Start(runs[next_run_++].tables);
  if (!lookup_.wanted()) outcome_.emplace(std::nullopt);
}

void Search::Feed(std::string_view block) {
  if (const Status fed = lookup_.Feed(block); !fed.ok()) {
    outcome_ = fed.error();
  } else if (const std::optional<RowView>& row = lookup_.found()) {
    Take(*row);
  } else if (!lookup_.wanted()) {
    EnterNextRun();
  }
}

void Search::Take(const RowView& row) {
  Prefetch(row.payload.data(), std::min(row.payload.size(), kPrefetchedPayloadBytes));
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
