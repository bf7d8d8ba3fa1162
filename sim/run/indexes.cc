#include "sim/run/indexes.h"

#include <set>

#include "base/codec.h"
#include "compaction/index/index_jobs.h"
#include "layers/filter/filter.h"
#include "sim/run/filters.h"
#include "sim/run/truth.h"

namespace varve::sim {
namespace {

// Its name says what it is, so no two conflict.
IndexDefinition AnyIndex(Random& random) {
  IndexDefinition index{.prefix = random.OneOf({"", "", "", "a", "\xff"})};
  index.fields = random.OneOf<std::vector<std::string>>({{"a"}, {"a"}, {"b"}, {"o.a", "a"}});
  index.name = fmt::format("{}/{}", index.prefix == "\xff" ? "ff" : index.prefix, index.fields[0]);
  return index;
}

std::shared_ptr<Filter> EqualitiesFor(const IndexDefinition& index, Random& random) {
  auto filter = std::make_shared<Filter>();
  for (const std::string& field : index.fields) {
    INVARIANT(filter->Where(field, "=", AnyScalar(random)).ok(), "the condition is sound");
  }
  return filter;
}

// No entry could be missing without a lookup's going wrong, so this bounds only the dead ones.
uint64_t MostEntries(const std::vector<IndexDefinition>& indexes, const Oracle& oracle,
                     Timestamp ts) {
  uint64_t entries = 0;
  for (const IndexDefinition& index : indexes) {
    std::vector<PageRow> rows = oracle.Scan(ts, {.prefix = index.prefix});
    std::deque<std::string> texts;
    ApplyFilter(Filter(), rows, texts);
    entries += rows.size();
  }
  return entries + (entries / 4);
}

}  // namespace

IndexUser::IndexUser(Stage& stage, Requests requests)
    : stage_(stage), requests_(std::move(requests)) {
  scope_.Spawn(Run());
}

Task<> IndexUser::Run() {
  const double change_rate = random_.OneOf({0.0, 0.05, 0.3});
  std::vector<IndexDefinition> made;
  while (stage_.world().now() < stage_.plan.duration) {
    if (!made.empty() && random_.Chance(change_rate / 2)) {
      co_await client_.Ask(AdminCall{DropIndex{random_.Pick(made).name}});
    } else if (made.empty() || random_.Chance(change_rate)) {
      if (random_.Chance(0.7)) co_await WriteRows();
      co_await client_.Ask(AdminCall{CreateIndex{made.emplace_back(AnyIndex(random_))}});
    } else {
      // Lookups that overlap a write may meet its rows before they have entries.
      TaskScope scope;
      if (random_.Chance(0.5)) scope.Spawn(WriteRows());
      for (size_t left = random_.Between(1, 6); left > 0; --left) {
        co_await LookUp(random_.Chance(0.5) ? made.back() : random_.Pick(made));
      }
    }
    co_await Sleep(random_.Between(0s, stage_.plan.think));
  }
}

Task<> IndexUser::WriteRows() {
  std::set<std::string> keys;
  for (size_t left = random_.Spread(1, 40); left > 0; --left) keys.insert(requests_.Key());
  Commit commit;
  for (const std::string& key : keys) {
    const std::string value =
        fmt::format(R"({{"a":{0},"b":{1},"o":{{"a":{0}}},"p":"{2}"}})", AnyScalar(random_),
                    AnyScalar(random_), std::string(random_.Spread(1, 40), 'p'));
    commit.ops.push_back({OpKind::kPut, key, Bytes(value)});
  }
  co_await client_.Ask(CommitCall{&client_.Prepare(std::move(commit))});
}

Task<> IndexUser::LookUp(IndexDefinition index) {
  RangeQuery query{.range = random_.Chance(0.5) ? requests_.AnyRange() : KeyRange{},
                   .reverse = random_.Chance(0.5),
                   .limit = random_.Spread(1, 200),
                   .keys_only = random_.Chance(0.2),
                   .filter = EqualitiesFor(index, random_)};
  if (!query.range.prefix.starts_with(index.prefix)) query.range.prefix = index.prefix;
  When when = random_.Chance(0.4) ? When::Latest() : requests_.AnyWhen();
  for (size_t pages = random_.Spread(1, 16); pages > 0; --pages) {
    const Operation* read = co_await client_.Ask(RangeCall{when, query});
    if (read == nullptr || !read->ok()) break;
    const Page& page = read->As<RangeCall>()->answer;
    if (!page.next) break;
    when = When::At(page.ts);
    (query.reverse ? query.range.upper : query.range.lower) = {*page.next, false};
  }
}

std::vector<RangeQuery> SomeLookups(const IndexDefinition& index) {
  Random random(index.id);
  std::vector<RangeQuery> queries(12, {.range = {.prefix = index.prefix}});
  for (RangeQuery& query : queries) query.filter = EqualitiesFor(index, random);
  return queries;
}

Task<Status> AwaitSettledIndexes(Stage& stage, Duration patience) {
  const Truth truth(stage.history);
  const Timestamp began = stage.Leader().view()->applied_ts();
  std::string last_progress;
  for (Instant deadline = Now() + patience;; co_await Sleep(250ms)) {
    const ViewPtr view = stage.Leader().view();
    const Tree& tree = view->checkpoint->manifest().tree;
    const std::vector<IndexDefinition>& indexes = view->state->indexes;
    if (indexes.empty() && tree.indexes.empty() && tree.entry_runs.empty()) co_return kOk;
    uint64_t entries = 0;
    for (const Run& run : tree.entry_runs) {
      for (const TableInfo& table : run.tables) entries += table.rows;
    }
    const uint64_t most = MostEntries(indexes, truth.oracle(), view->applied_ts());
    const bool built =
        view->checkpoint->cut_ts() >= began && IndexToBuild(*view->checkpoint) == nullptr;
    if (built && entries <= most) co_return kOk;
    const std::string progress = fmt::format("{} {}", entries, Encode(tree.indexes).view());
    if (std::exchange(last_progress, progress) != progress) deadline = Now() + patience;
    if (Now() < deadline) continue;
    if (!built) co_return Error{ErrorCode::kUnavailable, "an index is not being built"};
    co_return MakeError(ErrorCode::kUnavailable, "{} entries stay, where {} would do", entries,
                        most);
  }
}

}  // namespace varve::sim
