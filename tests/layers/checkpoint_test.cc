#include "layers/checkpoint.h"

#include <set>

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/envelope.h"
#include "sim/world/sim_disk.h"
#include "tests/layers/test_layers.h"

namespace varve {
namespace {

class ManifestTest : public testing::Test {
 protected:
  Result<Manifest> Load() { return test.box().Run(LoadManifest(test.storage(), manifest.ref)); }
  Status Save() { return test.box().Run(SaveManifest(test.storage(), manifest)); }

  TestStorage test;
  Manifest manifest = {
      .ref = {CheckpointId{3}, 4},
      .cut = {Slot{5}, {Timestamp{300}}, {{6, 7}, "n0", "h:1"}, {.horizon = Timestamp{100}}},
      .closed_job_ticket = Timestamp{200},
      .tree = {.row_runs = {{{{{Timestamp{8}, 9}, 90, 20, "a", "m", {10}, {11}, 12, 1},
                              {{Timestamp{8}, 10}, 90, 20, "n", "z", {10}, {11}, 12, 1}}}},
               .blobs = BlobList(std::vector<BlobInfo>{{{Timestamp{13}, 14}, 15, 16}})}};
  std::string name = ManifestName(manifest.ref);
};

TEST_F(ManifestTest, LoadsAsItWasSavedInTheDocumentedBytes) {
  EXPECT_TRUE(Load().Is(ErrorCode::kNotFound));
  ASSERT_TRUE(Save().ok());

  EXPECT_EQ(Encode(*Load()), Encode(manifest));
  const std::string state = absl::BytesToHexString(std::string(Encode(manifest.cut.state).view()));
  const std::string expected =
      "0304"                          // Id and nonce.
      "05ac02000607026e3003683a31" +  // The cut's slot, time and leadership,
      state +
      "00"    // and no optional fields, as in each struct below.
      "c801"  // The closed ticket.
      "0102"  // One run of two tables.
      "08095a140161016d0a0b0c01000000000000"
      "080a5a14016e017a0a0b0c01000000000000"
      "000000"            // It is not merging, and no run holds tokens.
      "010d0e0f10000000"  // One blob.
      "00"
      "00"         // No chain.
      "03000000";  // Optional fields: no ranges, no purge, and no bounds on keys.
  EXPECT_EQ(test.Hex(name).substr(0, 12), "564152564503");
  EXPECT_EQ(test.Hex(name).substr(28), expected);
}

TEST_F(ManifestTest, OfFormatOneLoadsWhole) {
  const std::string stored =
      "564152564501d6448b516efbd7c8"        // The envelope.
      "0304"                                // Id and nonce.
      "05ac02000607026e3003683a31"          // The cut's slot, time and leadership,
      "808c8d9e028087a70ec0843d6400000000"  // and state.
      "c801"                                // The closed ticket.
      "0102"                                // One run of two tables.
      "08095a140161016d0a0b0c0100000000"
      "080a5a14016e017a0a0b0c0100000000"
      "0000"             // It is not merging, and no run holds tokens.
      "010d0e0f100000";  // One blob.
  test.objects().Write(name, Bytes(absl::HexStringToBytes(stored)));
  const Timestamp cut_ts = manifest.cut.time.ts;
  manifest.cut.state.format = kFirstExtensibleFormat;
  manifest.cut.state.timeline = {{{.until = cut_ts, .store = {-1s, 1s}, .steady = kUnknownLead}},
                                 {cut_ts}};
  EXPECT_EQ(Encode(*Load()), Encode(manifest));
}

TEST_F(ManifestTest, DamageToAnyByteIsCorrupt) {
  ASSERT_TRUE(Save().ok());
  const Bytes stored = *test.objects().Read(name);
  for (size_t offset = 0; offset < stored.size(); ++offset) {
    test.objects().Write(name, stored);
    test.objects().FlipBit(name, offset);
    EXPECT_TRUE(Load().Is(ErrorCode::kCorrupt)) << offset;
    test.objects().Write(name, stored.Slice(0, offset));
    EXPECT_TRUE(Load().Is(ErrorCode::kCorrupt)) << offset;
  }
}

TEST_F(ManifestTest, ImpossibleTreeIsNeitherSavedNorLoaded) {
  using Edit = void (*)(Tree&);
  const Tree sound = manifest.tree;
  for (const Edit edit : std::initializer_list<Edit>{
           [](Tree& tree) { tree.row_runs[0].tables[1].first_key = "m"; },
           [](Tree& tree) { tree.row_runs[0].tables[0].first_key = "x"; },
           [](Tree& tree) { tree.row_runs[0].tables[0].root_size = 91; },
           [](Tree& tree) { tree.blobs = BlobList(std::vector(2, *tree.blobs.begin())); }}) {
    edit(manifest.tree = sound);
    test.objects().Remove(name);
    EXPECT_TRUE(Save().Is(ErrorCode::kCorrupt));
    test.objects().Write(name, Seal(test.storage().cluster, name, manifest));
    EXPECT_THAT(Load().error().message, testing::HasSubstr(name));
  }
}

TEST(Warm, LeavesOnlyDataBlocksToFetch) {
  TestLayers test({.table_bytes = 256 * kKiB});
  const ViewPtr empty = test.MakeView({});
  const ViewPtr view = test.MakeView({NumberedRows(100'000, Timestamp{1})});
  ASSERT_EQ(test.gets(), 0) << "opening a checkpoint reads no table";

  test.box().Run(view->checkpoint->Warm(*empty->checkpoint));
  const uint64_t gets = test.gets();
  EXPECT_FALSE(test.Get(view, Timestamp{1}, "shipment/0070000x")->present());
  EXPECT_TRUE(test.Get(view, Timestamp{1}, "shipment/0070000")->present());
  EXPECT_EQ(test.gets(), gets + 1);
}

// A cache with a disk that is in use.
std::unique_ptr<Cache> CacheWithDisk(const Storage& storage) {
  auto cache =
      Cache::Over(*storage.store, storage.cluster, {}, std::make_unique<sim::SimDisk>(kGiB));
  cache->Keep({}, Bytes::Copy("a table"));
  return cache;
}

TEST(Warm, BringsWholeTablesToADiskCache) {
  TestLayers test;
  const auto cache = CacheWithDisk(test.storage());
  test.storage().cache = cache.get();
  const ViewPtr empty = test.MakeView({});
  const ViewPtr view = test.MakeView({NumberedRows(400'000, Timestamp{1})});

  const uint64_t before = cache->disk_bytes();
  test.box().Run(view->checkpoint->Warm(*empty->checkpoint));
  EXPECT_EQ(cache->disk_bytes() - before, test.objects().TotalBytes());
  EXPECT_LT(cache->memory_bytes(), test.objects().TotalBytes() / 4);
}

TEST(Warm, LeavesAloneTheTablesThatItHadBefore) {
  TestLayers test;
  const ViewPtr view = test.MakeView({NumberedRows(10, Timestamp{1})});

  test.box().Run(view->checkpoint->Warm(*view->checkpoint));
  EXPECT_EQ(test.gets(), 0);
}

TEST(Warm, GivesUpOnAStalledStore) {
  TestLayers test;
  const ViewPtr empty = test.MakeView({});
  const ViewPtr view = test.MakeView({NumberedRows(10, Timestamp{1})});
  test.objects().SetStalled(true);

  const Instant start = Now();
  test.box().Run(view->checkpoint->Warm(*empty->checkpoint));
  EXPECT_LT(Now() - start, 2s);
}

TEST(Warm, GivesADiskCacheNearlyHalfTheTimeThatTheOlderCheckpointIsKept) {
  TestLayers test;
  const auto cache = CacheWithDisk(test.storage());
  test.storage().cache = cache.get();
  const ViewPtr empty = test.MakeView({});
  const ViewPtr view = test.MakeView({NumberedRows(10, Timestamp{1})});
  test.objects().SetStalled(true);

  const Instant start = Now();
  test.box().Run(view->checkpoint->Warm(*empty->checkpoint));
  EXPECT_GT(Now() - start, 3s);
  EXPECT_LT(Now() - start, 5s);
}

TEST(Warm, StopsWaitingOnceItIsPressed) {
  TestLayers test;
  const auto cache = CacheWithDisk(test.storage());
  test.storage().cache = cache.get();
  const ViewPtr empty = test.MakeView({});
  const ViewPtr view = test.MakeView({NumberedRows(10, Timestamp{1})});
  test.objects().SetStalled(true);

  const Instant pressed_at = Now() + 500ms;
  const auto pressed = [&] { return Now() >= pressed_at; };
  EXPECT_FALSE(test.box().Run(view->checkpoint->Warm(*empty->checkpoint, {}, pressed)));
  EXPECT_GE(Now(), pressed_at);
  EXPECT_LT(Now(), pressed_at + 100ms);
}

}  // namespace
}  // namespace varve
