#include <deque>

#include <gtest/gtest.h>

#include "tests/compaction/test_tree.h"

namespace varve {
namespace {

StorageTuning DrawTuning(uint64_t seed) {
  sim::Random random(seed);
  return {.block_bytes = random.Spread(1, 4 * kKiB),
          .table_bytes = random.Spread(1, 16 * kKiB),
          .large_value_bytes = random.Spread(1, 1000),
          .blob_bytes = random.Spread(1, 64 * kKiB),
          .small_blobs = random.Spread(1, 100),
          .runs = random.Spread(1, 8),
          .step_bytes = random.Spread(1, 64 * kKiB),
          .manifest_bytes = random.Spread(1, 2000),
          .listed_objects = random.Spread(1, 1000),
          .skip_rows = random.Spread(1, 16)};
}

// Writes at random, while a flush and a compaction overlap and commit in any order.
class JobsProperty : public testing::TestWithParam<uint64_t> {
 protected:
  void Exercise();

  void WriteSome() {
    // A window of keys, so that some runs overlap and some do not.
    const uint64_t width = random_.Spread(1, keys_);
    const uint64_t first = random_.Below(keys_ - width + 1);
    const double deletes = random_.OneOf({0.0, 0.2, 0.9});
    for (uint64_t left = random_.Spread(1, 60); left > 0; --left) {
      const std::string key = fmt::format("key/{:04}", first + random_.Below(width));
      if (random_.Chance(deletes)) {
        tree_.Delete(key);
      } else if (random_.Chance(0.7)) {
        tree_.Put(key, Value());
      } else {
        if (uploaded_.empty()) UploadSome();
        PutUploaded(key);
      }
      if (random_.Chance(0.2)) {
        const std::string id = tree_.Noise(8);
        tokens_.emplace_back(id, tree_.PutToken(id));
      }
    }
  }

  std::string Value() { return tree_.Noise(random_.Spread(1, 2000) - 1); }

  // Their pointers commit one by one, across checkpoints.
  void UploadSome() {
    std::vector<std::string> values(random_.Between(1, 12));
    for (std::string& value : values) value = Value();
    const std::vector<BlobPointer> pointers = tree_.Upload(values);
    for (size_t i = 0; i < values.size(); ++i) uploaded_.emplace_back(pointers[i], values[i]);
  }

  void PutUploaded(const std::string& key) {
    tree_.PutPointer(key, uploaded_.front().first, uploaded_.front().second);
    uploaded_.pop_front();
  }

  void MoveHorizons() {
    for (Timestamp* horizon : {&tree_.state().horizon, &tree_.state().token_horizon}) {
      *horizon = *horizon + random_.Between(0us, tree_.now() - *horizon);
    }
  }

  void AdvanceFlush() {
    if (flush_) {
      CommitOrAbandon(flush_);
    } else if (!CompactionIsBehind(tree_.checkpoint())) {
      flush_ = tree_.RunFlush();
    } else {
      EXPECT_TRUE(NeedsCompaction(tree_.checkpoint()));
    }
  }

  void AdvanceCompaction() {
    if (compaction_) {
      CommitOrAbandon(compaction_);
    } else if (NeedsCompaction(tree_.checkpoint())) {
      compaction_ =
          tree_.RunCompaction(random_.OneOf({Chore::kMerge, Chore::kPurge, Chore::kDrain}));
    }
  }

  void CommitOrAbandon(std::optional<TestTree::Done>& job) {
    if (!job) return;
    ASSERT_TRUE(job->edit.ok()) << job->edit.error().message;
    if (random_.Chance(0.05)) job->edit = Error{};
    std::ignore = tree_.Commit(*job);
    job.reset();
    ASSERT_TRUE(tree_.Sweep().ok());
  }

  void Check() {
    tree_.ExpectReadsMatch();
    tree_.ExpectBlobsCounted();
    std::erase_if(tokens_, [&](const auto& t) { return t.second <= tree_.state().token_horizon; });
    for (const auto& [id, ts] : tokens_) EXPECT_TRUE(tree_.HasToken(id));
  }

  // A blob that compaction wrote can be collected only after the next cut.
  void Settle() {
    while (tree_.CycleWithoutHistory() > 0) continue;
    Check();
  }

  TestTree tree_{DrawTuning(GetParam()), GetParam()};
  sim::Random& random_ = tree_.random();
  uint64_t keys_ = random_.Spread(1, 300);
  std::deque<std::pair<BlobPointer, std::string>> uploaded_;
  std::vector<std::pair<std::string, Timestamp>> tokens_;
  std::optional<TestTree::Done> flush_;
  std::optional<TestTree::Done> compaction_;
};

void JobsProperty::Exercise() {
  for (int round = 0; round < 120 && !HasFailure(); ++round) {
    if (random_.Chance(0.4)) WriteSome();
    if (random_.Chance(0.15)) MoveHorizons();
    if (random_.Chance(0.5)) AdvanceFlush();
    while (random_.Chance(0.7)) AdvanceCompaction();
    if (random_.Chance(0.2)) Check();
  }
  CommitOrAbandon(flush_);
  CommitOrAbandon(compaction_);
  while (!uploaded_.empty()) PutUploaded("key/0000");
  Settle();
  tree_.ExpectNoGarbage();
  EXPECT_TRUE(tree_.tree().token_runs.empty());

  for (uint64_t key = 0; key < keys_; ++key) tree_.Delete(fmt::format("key/{:04}", key));
  Settle();
  EXPECT_EQ(tree_.objects().Names().size(), 1) << "only the manifest is left";
}

TEST_P(JobsProperty, ReadsMatchAPlainMapAndNothingIsLeftBehind) { Exercise(); }

TEST_P(JobsProperty, ReadsMatchAPlainMapWhenStepsAreWrittenInPieces) {
  tree_.SetPartThreads(2 + (GetParam() % 3));
  Exercise();
}

INSTANTIATE_TEST_SUITE_P(Seeds, JobsProperty, testing::Range<uint64_t>(0, 60));

}  // namespace
}  // namespace varve
