#include "compaction/new_samples.h"

#include <deque>
#include <utility>

#include "base/async.h"
#include "table/lookup.h"

namespace varve {
namespace {

constexpr size_t kLookupsAtOnce = 32;

Task<Status> NoteOverwrite(const Storage& storage, const std::deque<OpenRun>& oldest_first,
                           std::string_view key, Overwrites& found) {
  Lookup lookup(key, Timestamp::Max());
  for (const OpenRun& run : oldest_first) {
    if (const OpenTable* table = lookup.Choose(run)) lookup.Start(*table);
    while (lookup.wants_block()) {
      CO_ASSIGN_OR_RETURN(const Bytes block,
                          co_await storage.cache->Load(lookup.wanted(), Block::Decode));
      CO_RETURN_IF_ERROR(lookup.Feed(Block::Of(block.view())));
      if (const std::optional<RowView>& row = lookup.found()) {
        found.emplace(SampleHash(key), row->ts);
        co_return kOk;
      }
    }
  }
  co_return kOk;
}

}  // namespace

Task<Overwrites> FindOverwrites(Storage storage, std::vector<Run> runs,
                                std::vector<std::string> keys) {
  std::deque<OpenRun> oldest_first;
  for (const Run& run : runs) oldest_first.emplace_front(run.tables);
  Overwrites found;
  for (size_t next = 0; next < keys.size();) {
    TaskScope scope;
    std::vector<Future<Status>> lookups;
    while (next < keys.size() && lookups.size() < kLookupsAtOnce) {
      lookups.push_back(Start(scope, NoteOverwrite(storage, oldest_first, keys[next++], found)));
    }
    for (const Future<Status>& lookup : lookups) {
      if (const Status done = co_await lookup; !done.ok()) next = keys.size();
    }
  }
  co_return found;
}

Task<> CheckNewSamples(const Storage& storage, const Tree& base, const SampleKeys& drawn,
                       TreeEdit& edit) {
  absl::flat_hash_set<std::pair<uint64_t, Timestamp>> known;
  ForEachSample(base.row_runs, [&](const TableInfo& /*table*/, const RowSample& sample) {
    if (drawn.contains(sample.key_hash)) known.emplace(sample.key_hash, sample.ts);
  });
  const std::vector<Run>& runs = edit.runs[Space::kRows].replacements;
  for (auto run = runs.begin(); run != runs.end(); ++run) {
    std::vector<std::string> keys;
    ForEachSample(std::span(run, 1), [&](const TableInfo& /*table*/, const RowSample& sample) {
      const auto key = drawn.find(sample.key_hash);
      if (key == drawn.end() || sample.dead_ts != Timestamp{}) return;
      if (!known.contains({sample.key_hash, sample.ts})) keys.push_back(key->second);
    });
    if (keys.empty()) continue;
    edit.new_sample_keys.insert(edit.new_sample_keys.end(), keys.begin(), keys.end());
    std::vector<Run> newer(runs.begin(), run);
    edit.overwritten.merge(co_await FindOverwrites(storage, std::move(newer), std::move(keys)));
  }
}

}  // namespace varve
