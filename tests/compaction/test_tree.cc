#include "tests/compaction/test_tree.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "table/blob_format.h"
#include "table/run_cursor.h"

namespace varve {
namespace {

constexpr ClusterId kCluster{7};
constexpr int kMostSteps = 100'000;
constexpr size_t kCheckedKeys = 50;
constexpr size_t kCheckedVersions = 40;

// The newest ticket with none open at or before it.
Timestamp Closed(const std::multiset<Timestamp>& open, Timestamp now) {
  return open.empty() ? now : *open.begin() - 1us;
}

}  // namespace

TestTree::TestTree(StorageTuning tuning, uint64_t seed)
    : box_(seed),
      cache_(*Cache::Open(box_.store(), kCluster, {.memory_bytes = 1 * kMiB})),
      storage_{&box_.store(), cache_.get(), kCluster, tuning},
      checkpoint_(std::make_shared<const Checkpoint>(storage_, Manifest{})) {}

Timestamp TestTree::Write(Space space, const std::string& key, RowKind kind,
                          std::string_view payload) {
  now_ = now_ + 1us;
  open_->Add(space, {key, now_, kind, payload});
  return now_;
}

Timestamp TestTree::Put(const std::string& key, const std::string& value) {
  if (value.size() >= storage_.tuning.large_value_bytes) {
    return PutPointer(key, Upload({value}).front(), value);
  }
  history_[key][Write(Space::kRows, key, RowKind::kInline, value)] = value;
  return now_;
}

Timestamp TestTree::Delete(const std::string& key) {
  history_[key][Write(Space::kRows, key, RowKind::kDelete, "")] = std::nullopt;
  return now_;
}

Timestamp TestTree::PutToken(const std::string& id) {
  return Write(Space::kTokens, id, RowKind::kInline, "receipt");
}

std::vector<BlobPointer> TestTree::Upload(const std::vector<std::string>& values) {
  now_ = now_ + 1us;
  uint64_t size = kBlobHeaderBytes;
  for (const std::string& value : values) size += StoredValueSize(value.size());
  const ObjectId id{now_, random().Next()};
  BlobBuilder builder(kCluster, id, size);
  std::vector<BlobPointer> pointers;
  for (const std::string& value : values) {
    pointers.push_back(builder.Add(value));
    blob_tickets_.insert(now_);
  }
  objects().Write(ObjectName(ObjectKind::kBlob, id), std::move(builder).Finish());
  return pointers;
}

Timestamp TestTree::PutPointer(const std::string& key, const BlobPointer& pointer,
                               const std::string& value) {
  blob_tickets_.erase(blob_tickets_.find(pointer.blob.ticket));
  history_[key][Write(Space::kRows, key, RowKind::kPointer, Encode(pointer).view())] = value;
  return now_;
}

Job TestTree::NewJob() {
  now_ = now_ + 1us;
  job_tickets_.insert(now_);
  return {checkpoint_, now_, cancelled_};
}

TestTree::Done TestTree::RunFlush() {
  const Job job = NewJob();
  sealed_.push_back(std::exchange(open_, std::make_shared<Generation>(now_)));
  state_.closed_blob_ticket = Closed(blob_tickets_, now_);
  const Cut cut{.time = {now_}, .state = state_};
  return {job.ticket, box_.Run(Flush(job, sealed_, cut)), cut};
}

TestTree::Done TestTree::RunCompaction(Chore chore) {
  Job job = NewJob();
  job.chore = chore;
  job.part_threads.assign(part_threads_, &box_.executor());
  return {job.ticket, box_.Run(Compact(job))};
}

Status TestTree::Commit(const Done& done) {
  job_tickets_.erase(done.ticket);
  RETURN_IF_ERROR(done.edit);
  Manifest manifest = checkpoint_->manifest();
  manifest.ref.id = manifest.ref.id + 1;
  manifest.closed_job_ticket = Closed(job_tickets_, now_);
  ApplyEdit(*done.edit, manifest.tree);
  if (done.cut) {
    manifest.cut = *done.cut;
    sealed_.clear();
  }
  const Manifest& previous = checkpoint_->manifest();
  const Result<Manifest> saved = box_.Run(SaveNextManifest(storage_, previous, manifest));
  INVARIANT(saved.ok(), saved.error().message);
  if (saved->chain) {
    const Result<Manifest> adopted = box_.Run(LoadManifest(storage_, manifest.ref, &previous));
    EXPECT_TRUE(adopted.ok() && Encode(*adopted) == Encode(*saved));
  }
  checkpoint_ = std::make_shared<const Checkpoint>(storage_, *saved);
  for (const TableInfo& table : Tables()) {
    if (tables_seen_.insert(table.id).second) table_bytes_written_ += table.size;
  }
  return kOk;
}

int TestTree::Cycle() {
  EXPECT_TRUE(Commit(RunFlush()).ok());
  int steps = 0;
  for (; NeedsCompaction(*checkpoint_); ++steps) {
    INVARIANT_LT(steps, kMostSteps, "compaction comes to rest");
    EXPECT_TRUE(Commit(RunCompaction()).ok());
  }
  EXPECT_TRUE(Sweep().ok());
  return steps;
}

int TestTree::CycleWithoutHistory() {
  state_.horizon = state_.token_horizon = now_;
  return Cycle();
}

Snapshot TestTree::At(Timestamp ts) const {
  View view{.checkpoint = checkpoint_,
            .generations = sealed_,
            .state = std::make_shared<const ClusterState>(state_),
            .applied = {now_}};
  view.generations.push_back(open_);
  return *Snapshot::At(std::make_shared<const View>(std::move(view)), ts);
}

Result<std::optional<std::string>> TestTree::Get(const std::string& key) {
  ASSIGN_OR_RETURN(const Entry entry, box_.Run(At(now_).Get(key)));
  return entry.present() ? std::optional(std::string(entry.value.view())) : std::nullopt;
}

bool TestTree::HasToken(const std::string& id) {
  return box_.Run(At(now_).Find(Space::kTokens, id))->has_value();
}

void TestTree::ExpectReadsMatch() {
  ExpectReadsMatchAt(state_.horizon);
  ExpectReadsMatchAt(state_.horizon + random().Between(0us, now_ - state_.horizon));
  ExpectReadsMatchAt(now_);
}

void TestTree::ExpectReadsMatchAt(Timestamp ts) {
  for (const bool reverse : {false, true}) ExpectScanMatches(ts, reverse);
  size_t count = 0;
  for (const auto& [key, versions] : history_) {
    if (count++ % (1 + (history_.size() / kCheckedKeys)) == 0) ExpectKeyMatches(key, ts);
  }
}

void TestTree::ExpectKeyMatches(const std::string& key, Timestamp ts) {
  const auto& versions = history_.at(key);
  std::vector<Timestamp> expected;
  for (auto row = std::reverse_iterator(versions.upper_bound(ts)); row != versions.rend(); ++row) {
    if (row->second || row->first > state_.horizon) expected.push_back(row->first);
    if (row->first <= state_.horizon || expected.size() == kCheckedVersions) break;
  }
  const Snapshot snapshot = At(ts);
  const auto history = box_.Run(snapshot.History(key, kCheckedVersions));
  ASSERT_TRUE(history.ok()) << history.error().message;
  EXPECT_TRUE(std::ranges::equal(*history, expected, {}, &HistoryEntry::version)) << key;
  const bool present = !expected.empty() && versions.at(expected.front());
  EXPECT_EQ(box_.Run(snapshot.Get(key))->version, present ? expected.front() : Timestamp{}) << key;
}

void TestTree::ExpectScanMatches(Timestamp ts, bool reverse) {
  using Rows = std::vector<std::tuple<std::string, int64_t, std::string>>;
  Rows expected;
  for (const auto& [key, versions] : history_) {
    const auto later = versions.upper_bound(ts);
    if (later == versions.begin()) continue;
    const auto& [version, value] = *std::prev(later);
    if (value) expected.emplace_back(key, version.value, *value);
  }
  if (reverse) std::ranges::reverse(expected);

  const Snapshot snapshot = At(ts);
  Rows found;
  for (RangeQuery query{.reverse = reverse};;) {
    const Result<Page> page = box_.Run(snapshot.Range(query));
    ASSERT_TRUE(page.ok()) << page.error().message;
    for (const PageRow& row : page->rows) {
      found.emplace_back(row.key, row.version.value, row.value);
    }
    if (!page->next) break;
    (reverse ? query.range.upper : query.range.lower) = {*page->next, false};
  }
  ASSERT_TRUE(found == expected) << found.size() << " rows, for " << expected.size() << " at "
                                 << ts.value;
}

void TestTree::ExpectBlobsCounted() {
  std::map<ObjectId, uint64_t> pointed_to;
  for (const Run& run : tree().row_runs) {
    for (const auto cursor = NewRunCursor(storage_, run.tables);; cursor->Next()) {
      if (cursor->waiting()) ASSERT_TRUE(box_.Run(cursor->Load()).ok());
      if (cursor->done()) break;
      if (cursor->row().kind != RowKind::kPointer) continue;
      const BlobPointer pointer = *DecodeBlobPointer(cursor->row().payload);
      pointed_to[pointer.blob] += StoredValueSize(pointer.value_size);
    }
  }
  std::map<ObjectId, uint64_t> listed;
  for (const BlobInfo& blob : tree().blobs) listed[blob.id] = blob.live_bytes;
  EXPECT_TRUE(listed == pointed_to);
}

void TestTree::ExpectNoGarbage() {
  std::set<std::string> used = {ManifestName(checkpoint_->manifest().ref)};
  const Manifest& manifest = checkpoint_->manifest();
  if (manifest.chain) {
    for (CheckpointId id = manifest.chain->first; id <= manifest.ref.id; id = id + 1) {
      used.insert(DeltaName({id, manifest.ref.nonce}));
    }
  }
  for (const BlobInfo& blob : tree().blobs) used.insert(ObjectName(ObjectKind::kBlob, blob.id));
  for (const Space space : {Space::kRows, Space::kTokens}) {
    for (const auto& table : Tables(space)) used.insert(ObjectName(ObjectKind::kTable, table.id));
  }
  EXPECT_EQ(objects().Names(), std::vector(used.begin(), used.end()));
}

std::vector<TableInfo> TestTree::Tables(Space space) const {
  std::vector<TableInfo> tables;
  for (const Run& run : tree().runs(space)) {
    tables.insert(tables.end(), run.tables.begin(), run.tables.end());
  }
  return tables;
}

std::string TestTree::Noise(size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random().Next());
  return bytes;
}

}  // namespace varve
