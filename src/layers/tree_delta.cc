#include "layers/tree_delta.h"

#include <algorithm>
#include <utility>

#include <absl/container/flat_hash_map.h>

namespace varve {
namespace {

constexpr auto kRunParts = ForEachSpace(&TreeDelta::row_runs, &TreeDelta::token_runs,
                                        &TreeDelta::timer_runs, &TreeDelta::entry_runs);

using Runs = std::vector<TreeDelta::RunParts>;

Error Misfit() { return {ErrorCode::kCorrupt, "does not fit the checkpoint before it"}; }

template <typename SomeTree>
auto TablesOf(SomeTree& tree) {
  std::vector<decltype(tree.row_runs[0].tables.data())> tables;
  for (const Space space : kSpaces) {
    for (auto& run : tree.runs(space)) {
      for (auto& table : run.tables) tables.push_back(&table);
    }
  }
  return tables;
}

class TableMatcher {
 public:
  explicit TableMatcher(const Tree& before) : tables_(TablesOf(before)) {
    for (const TableInfo* table : tables_) places_.emplace(table->id, places_.size());
  }

  Runs Describe(const std::vector<Run>& runs, std::vector<TreeDelta::Marks>& marks) const {
    Runs described;
    for (const Run& run : runs) {
      auto& parts = described.emplace_back(TreeDelta::RunParts{.merging = run.merging}).parts;
      for (const TableInfo& table : run.tables) {
        const auto place = places_.find(table.id);
        if (place == places_.end() || !Mark(place->second, table, marks)) {
          parts.emplace_back(table);
          continue;
        }
        auto* kept = parts.empty() ? nullptr : std::get_if<TreeDelta::KeptTables>(&parts.back());
        if (kept != nullptr && kept->first + kept->count == place->second) {
          ++kept->count;
        } else {
          parts.emplace_back(TreeDelta::KeptTables{place->second, 1});
        }
      }
    }
    return described;
  }

 private:
  // False if marks cannot turn the entry at `place` into `after`.
  bool Mark(uint64_t place, const TableInfo& after, std::vector<TreeDelta::Marks>& all) const {
    if (*tables_[place] == after) return true;
    TableInfo marked = *tables_[place];
    TreeDelta::Marks marks{place, after.due};
    marked.due = after.due;
    for (size_t i = 0; i < std::min(marked.samples.size(), after.samples.size()); ++i) {
      const Timestamp dead_ts = after.samples[i].dead_ts;
      if (std::exchange(marked.samples[i].dead_ts, dead_ts) != dead_ts) {
        marks.deaths.push_back({i, dead_ts});
      }
    }
    if (marked == after) all.push_back(std::move(marks));
    return marked == after;
  }

  std::vector<const TableInfo*> tables_;
  absl::flat_hash_map<ObjectId, uint64_t> places_;
};

uint64_t StateOf(const BlobInfo& blob) { return (2 * blob.live_bytes) + (blob.draining ? 1 : 0); }

void DescribeBlobs(const BlobList& before, const BlobList& after, TreeDelta& delta) {
  BlobList::Iterator old = before.begin();
  uint64_t gap = 0;
  const auto pass = [&](uint64_t state) {
    if (state != StateOf(*old)) delta.changed_blobs.push_back({std::exchange(gap, 0), state});
    ++old;
    ++gap;
  };
  uint64_t ticket = 0;
  for (const BlobInfo& blob : after) {
    while (old != before.end() && old->id < blob.id) pass(0);
    const bool listed = old != before.end() && old->id == blob.id;
    if (listed && old->size == blob.size && old->repacked == blob.repacked) {
      pass(StateOf(blob));
      continue;
    }
    if (listed) pass(StateOf(*old));
    const auto own = static_cast<uint64_t>(blob.id.ticket.value);
    delta.new_blobs.push_back(
        {own - std::exchange(ticket, own), blob.id.nonce, blob.size,
         (4 * (blob.size - blob.live_bytes)) + (blob.repacked ? 2 : 0) + (blob.draining ? 1 : 0)});
  }
  while (old != before.end()) pass(0);
}

Result<BlobList> ApplyToBlobs(const BlobList& before, const TreeDelta& delta) {
  std::vector<BlobInfo> changes;
  changes.reserve(delta.changed_blobs.size() + delta.new_blobs.size());
  BlobList::Iterator old = before.begin();
  uint64_t left = before.size();
  for (const auto& [gap, state] : delta.changed_blobs) {
    if (gap >= left) return Misfit();
    left -= gap;
    BlobInfo& blob = changes.emplace_back(*old.Skip(gap));
    blob.live_bytes = state / 2;
    blob.draining = state % 2 == 1;
  }
  uint64_t ticket = 0;
  for (const auto& [gap, nonce, size, state] : delta.new_blobs) {
    ticket += gap;
    changes.push_back({.id = {Timestamp{static_cast<int64_t>(ticket)}, nonce},
                       .size = size,
                       .live_bytes = size - static_cast<uint64_t>(static_cast<int64_t>(state) >> 2),
                       .repacked = (state & 2) != 0,
                       .draining = (state & 1) != 0});
  }
  std::ranges::sort(changes, {}, &BlobInfo::id);
  if (std::ranges::adjacent_find(changes, {}, &BlobInfo::id) != changes.end()) return Misfit();
  BlobList after = before.With(changes);
  if (after.size() != delta.blob_count || after.totals().live_bytes != delta.live_bytes) {
    return Misfit();
  }
  return after;
}

// Takes each table that it keeps out of `old`.
Result<std::vector<Run>> Assemble(Runs described, std::vector<TableInfo*>& old) {
  std::vector<Run> runs;
  for (TreeDelta::RunParts& parts : described) {
    Run& run = runs.emplace_back(Run{.merging = parts.merging});
    for (auto& part : parts.parts) {
      if (TableInfo* table = std::get_if<TableInfo>(&part)) {
        run.tables.push_back(std::move(*table));
        continue;
      }
      const auto [first, count] = std::get<TreeDelta::KeptTables>(part);
      if (first > old.size() || count > old.size() - first) return Misfit();
      for (TableInfo*& table : std::span(old).subspan(first, count)) {
        if (table == nullptr) return Misfit();
        run.tables.push_back(std::move(*std::exchange(table, nullptr)));
      }
    }
  }
  return runs;
}

}  // namespace

TreeDelta DeltaBetween(const Tree& before, const Tree& after) {
  TreeDelta delta{.blob_count = after.blobs.size(), .live_bytes = after.blobs.totals().live_bytes};
  const TableMatcher matcher(before);
  for (const Space space : kSpaces) {
    delta.*kRunParts[space] = matcher.Describe(after.runs(space), delta.marks);
  }
  DescribeBlobs(before.blobs, after.blobs, delta);
  delta.indexes = after.indexes;
  return delta;
}

Result<Tree> ApplyDelta(Tree before, TreeDelta delta) {
  std::vector<TableInfo*> tables = TablesOf(before);
  for (const auto& [place, due, deaths] : delta.marks) {
    if (place >= tables.size()) return Misfit();
    tables[place]->due = due;
    for (const auto& [sample, dead_ts] : deaths) {
      if (sample >= tables[place]->samples.size()) return Misfit();
      tables[place]->samples[sample].dead_ts = dead_ts;
    }
  }
  Tree after{.indexes = std::move(delta.indexes)};
  for (const Space space : kSpaces) {
    ASSIGN_OR_RETURN(after.runs(space), Assemble(std::move(delta.*kRunParts[space]), tables));
  }
  ASSIGN_OR_RETURN(after.blobs, ApplyToBlobs(before.blobs, delta));
  return after;
}

}  // namespace varve
