#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/envelope.h"
#include "layers/manifest_store.h"
#include "layers/tree_delta.h"
#include "tests/layers/test_layers.h"

namespace varve {
namespace {

TableInfo Table(uint64_t number) {
  const std::string key = fmt::format("{:06}", number);
  return {.id = {Timestamp{1}, number},
          .size = 9,
          .root_size = 2,
          .first_key = key,
          .last_key = key,
          .rows = 1,
          .samples = {{5}, {6}}};
}

class DeltaChainTest : public testing::Test {
 protected:
  void Fill(uint64_t blobs) {
    Tree tree{.row_runs = {{}}};
    while (tree.row_runs[0].tables.size() < blobs / 100) {
      tree.row_runs[0].tables.push_back(Table(tree.row_runs[0].tables.size()));
    }
    std::vector<BlobInfo> listed;
    while (listed.size() < blobs) listed.push_back({{Timestamp{2}, listed.size()}, 1000, 900});
    tree.blobs = BlobList(listed);
    Save(std::move(tree));
  }

  void Save(Tree tree, uint64_t nonce = 7) {
    Manifest next = last;
    next.ref = {last.ref.id + 1, nonce};
    next.tree = std::move(tree);
    last = *test.box().Run(SaveNextManifest(test.storage(), last, next));
  }

  // Changes a table and a blob, and adds a blob.
  void Step(uint64_t nonce = 7) {
    Tree tree = last.tree;
    const auto step = static_cast<uint64_t>(last.ref.id.value);
    tree.row_runs[0].tables[step % 10].samples[1].dead_ts = Timestamp{last.ref.id.value};
    tree.blobs = tree.blobs.With(std::vector<BlobInfo>{{{Timestamp{2}, step}, 1000, step % 2},
                                                       {{Timestamp{3}, step}, 50, 40}});
    Save(std::move(tree), nonce);
  }

  Result<Manifest> Load(const Manifest* known = nullptr) {
    return test.box().Run(LoadManifest(test.storage(), last.ref, known));
  }

  TestStorage test{{.manifest_bytes = 1000}};
  Manifest last;
};

TEST_F(DeltaChainTest, SmallTreeStaysInItsManifest) {
  Fill(30);
  EXPECT_FALSE(last.chain);
  EXPECT_TRUE(test.objects().Names("deltas/").empty());
}

TEST_F(DeltaChainTest, CheckpointCostsTheSameAtTenTimesTheSize) {
  std::vector<double> mean_bytes;
  for (const uint64_t blobs : {2'000, 20'000}) {
    Fill(blobs);
    while (last.chain->first != last.ref.id) Step();
    const uint64_t before = test.objects().TotalBytes();
    const CheckpointId first = last.ref.id;
    while (last.chain->first == first) Step();
    mean_bytes.push_back(static_cast<double>(test.objects().TotalBytes() - before) /
                         static_cast<double>(last.ref.id - first));
  }
  EXPECT_LT(mean_bytes[0], 1000);
  EXPECT_NEAR(mean_bytes[1] / mean_bytes[0], 1, 0.2);
}

TEST_F(DeltaChainTest, LoadsTheSameFromAnyEarlierCheckpointAndReadsOnlyWhatIsNew) {
  Fill(1000);
  std::vector<Manifest> earlier;
  for (int step = 0; step < 70; ++step) {
    earlier.push_back(last);
    Step(/*nonce=*/step < 65 ? 7 : 8);
    ASSERT_EQ(Encode(*Load()), Encode(last));
    for (const Manifest& known : earlier) {
      const uint64_t gets = test.gets();
      const Result<Manifest> loaded = Load(&known);
      ASSERT_TRUE(loaded.ok()) << loaded.error().message;
      ASSERT_EQ(Encode(*loaded), Encode(last));
      ASSERT_EQ(test.gets() - gets,
                1 + (last.ref.id - std::max(known.ref.id, last.chain->first - 1)));
    }
  }
  EXPECT_EQ(last.chain->first, CheckpointId{67}) << "another nonce starts another chain";
}

TEST_F(DeltaChainTest, LostOrDamagedDeltaIsAnErrorThatNamesIt) {
  Fill(1000);
  for (int step = 0; step < 3; ++step) Step();
  for (const std::string& name : test.objects().Names("deltas/")) {
    const Bytes stored = *test.objects().Read(name);
    test.objects().FlipBit(name, 20);
    EXPECT_TRUE(Load().Is(ErrorCode::kCorrupt));
    test.objects().Remove(name);
    EXPECT_THAT(Load().error().message, testing::HasSubstr(name));
    test.objects().Write(name, stored);
  }
}

TEST(TreeDelta, HasTheDocumentedBytesAndFitsOnlyItsOwnTree) {
  const Tree before{.row_runs = {{{Table(1), Table(2)}}},
                    .blobs = BlobList(std::vector<BlobInfo>{{{Timestamp{1}, 1}, 20, 12},
                                                            {{Timestamp{1}, 2}, 20, 12}})};
  Tree after = before;
  after.row_runs[0].tables[1].samples[1].dead_ts = Timestamp{9};
  after.blobs = after.blobs.With(std::vector<BlobInfo>{{{Timestamp{1}, 2}, 20, 5, false, true},
                                                       {{Timestamp{3}, 4}, 18, 10, true}});
  const TreeDelta delta = DeltaBetween(before, after);
  EXPECT_EQ(absl::BytesToHexString(std::string(Encode(delta).view())),
            "010100010109"    // Table 1 is not due, and its sample 1 has died.
            "01010000020000"  // One row run, which keeps two tables from place 0.
            "00"              // No token runs.
            "01010b"          // Blob 1 has 5 live bytes, and is draining.
            "0103041222"      // A repacked blob of 18 bytes, with 8 that are not live.
            "031b00");        // The totals.
  EXPECT_EQ(Encode(*ApplyDelta(before, delta)), Encode(after));
  EXPECT_TRUE(ApplyDelta({}, delta).Is(ErrorCode::kCorrupt));
  EXPECT_TRUE(
      ApplyDelta({.row_runs = before.row_runs,
                  .blobs = before.blobs.With(std::vector<BlobInfo>{{{Timestamp{1}, 1}, 20, 3}})},
                 delta)
          .Is(ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace varve
