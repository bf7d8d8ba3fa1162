#include "cache/peers/owner_map.h"

#include <map>

#include <gmock/gmock.h>

#include "base/key_slot.h"
#include "base/split_mix.h"
#include "cache/peers/ring.h"
#include "tests/cache/pieces.h"

namespace varve {
namespace {

using Owner = Placement::Owner;

std::string KeyOf(size_t range) { return range == 0 ? "" : fmt::format("k{:04}", range); }

// Their sizes differ twofold, as those of real ones do.
std::vector<OwnedRange> RangesOf(size_t count) {
  SplitMix random(count);
  std::vector<OwnedRange> ranges;
  while (ranges.size() < count) ranges.push_back({KeyOf(ranges.size()), 750 + random.Below(750)});
  return ranges;
}

std::vector<std::string> NodesOf(size_t count, uint64_t cluster = 0) {
  std::vector<std::string> nodes;
  while (nodes.size() < count)
    nodes.push_back(fmt::format("10.{}.0.{}:8400", cluster, nodes.size()));
  return nodes;
}

TEST(AssignOwners, LevelsBytesAndMovesFewRangesForANewNode) {
  constexpr uint64_t kClusters = 100;
  const std::vector<OwnedRange> ranges = RangesOf(96);
  size_t moved = 0;
  for (uint64_t cluster = 0; cluster < kClusters; ++cluster) {
    const std::vector<size_t> owners = AssignOwners(ranges, NodesOf(15, cluster));
    const std::vector<size_t> later = AssignOwners(ranges, NodesOf(16, cluster));
    std::vector<uint64_t> loads(15);
    uint64_t all = 0;
    for (size_t range = 0; range < ranges.size(); ++range) {
      loads.at(owners[range]) += ranges[range].bytes;
      all += ranges[range].bytes;
      moved += owners[range] == later[range] ? 0 : 1;
    }
    EXPECT_LE(std::ranges::max(loads), all / 15 * 115 / 100);
  }
  EXPECT_LT(moved / kClusters, 16) << "a newcomer needs 6";
}

class RangeRingTest : public testing::Test {
 protected:
  // Table N holds range N.
  RangeRingTest() {
    for (const std::string& self : nodes_) {
      Ring& ring = rings_.try_emplace(self, self).first->second;
      std::vector<std::string> peers = nodes_;
      std::erase(peers, self);
      for (const std::string& peer : peers) ring.SetPresent(peer, true);
      ring.SetLeader(nodes_[0]);
      ring.SetKnown(peers);
      std::vector<TableKeys> tables;
      while (tables.size() < kRanges) {
        const std::string key = KeyOf(tables.size());
        tables.push_back({Table(tables.size()).object, key, key + "a"});
      }
      ring.SetRanges(RangesOf(kRanges), tables);
    }
  }

  static Piece Table(size_t number) { return WholeObject(number + 1, 8 * kMiB); }
  std::string HomeOf(const Piece& unit, const std::string& asker) const {
    const Placement placement = rings_.at(asker).Place(unit);
    return placement.home ? asker : placement.peer.value_or("");
  }

  static constexpr size_t kRanges = 24;
  const std::vector<std::string> nodes_ = NodesOf(6);
  std::map<std::string, Ring> rings_;
};

TEST_F(RangeRingTest, AllAgreeThatATablesHomeIsTheOwnerThatClientsAreGiven) {
  const OwnerList list = rings_.at(nodes_[1]).ListOwners();
  ASSERT_EQ(list.ranges.size(), kRanges);
  for (size_t range = 0; range < kRanges; ++range) {
    const std::string& owner = list.ranges[range].owner;
    EXPECT_NE(owner, nodes_[0]) << "the leader";
    for (const std::string& node : nodes_) {
      const Piece unit = Part(Table(range), range % 8 * kMiB, kMiB);
      EXPECT_EQ(HomeOf(unit, node), owner);
      EXPECT_EQ(rings_.at(node).Place(unit).owner, node == owner ? Owner::kSelf : Owner::kOthers);
    }
  }
}

TEST_F(RangeRingTest, ASilentOwnerHasOneStandInAndMovesNoOtherRange) {
  const OwnerList before = rings_.at(nodes_[1]).ListOwners();
  for (auto& [node, ring] : rings_) ring.SetPresent(nodes_[5], false);
  const OwnerList after = rings_.at(nodes_[1]).ListOwners();
  for (size_t range = 0; range < kRanges; ++range) {
    const std::string& owner = before.ranges[range].owner;
    EXPECT_EQ(after.ranges[range].owner, owner == nodes_[5] ? "" : owner);
    const std::string home = HomeOf(Table(range), nodes_[1]);
    EXPECT_THAT(home, testing::Not(testing::AnyOf(nodes_[0], nodes_[5])));
    EXPECT_EQ(HomeOf(Part(Table(range), kMiB, kMiB), nodes_[2]), home);
  }
}

TEST_F(RangeRingTest, ANodeThatGainsARangeAsksItsFormerOwner) {
  const OwnerList before = rings_.at(nodes_[1]).ListOwners();
  size_t gained = 0;
  for (auto& [node, ring] : rings_) {
    ring.SetLeader(nodes_[3]);
    for (size_t range = 0; range < kRanges; ++range) {
      const Placement placement = ring.PlaceFormerly(Table(range));
      if (!placement.home || before.ranges[range].owner == node) continue;
      EXPECT_EQ(placement.peer, before.ranges[range].owner);
      ++gained;
    }
  }
  EXPECT_GE(gained, 3);
}

TEST_F(RangeRingTest, StrangersAreHomesOfNothing) {
  Ring& ring = rings_.at(nodes_[1]);
  ring.SetStrangers({nodes_[0], nodes_[4], nodes_[5]});
  for (size_t table = 0; table < 3 * kRanges; ++table) {
    EXPECT_THAT(HomeOf(Table(table), nodes_[1]), testing::AnyOf(nodes_[1], nodes_[2], nodes_[3]));
  }
}

TEST_F(RangeRingTest, ALargeTableOfManyRangesHasNoOwnerButASmallOneHasAll) {
  Ring& ring = rings_.at(nodes_[1]);
  const Piece large = WholeObject(100, 8 * kMiB);
  const Piece small = WholeObject(101, 8 * kKiB);
  for (const Piece& table : {large, small}) ring.Note({table.object, "", "z"});
  EXPECT_EQ(ring.Place(large).owner, Owner::kNobody);
  EXPECT_EQ(ring.Place(small).owner, Owner::kSelf);
}

TEST_F(RangeRingTest, ALargeValuesHomeIsTheOwnerOfItsKeysSlot) {
  Ring& ring = rings_.at(nodes_[1]);
  const std::vector<std::string> slots = ring.ListOwners().slots;
  for (size_t number = 1; number < 100; ++number) {
    const Piece value = WholeObject(number, 8 * kKiB, ObjectKind::kBlob);
    ring.Note(value, KeyOf(number));
    EXPECT_EQ(HomeOf(value, nodes_[1]), slots.at(SlotOfKey(KeyOf(number), slots.size())));
  }
  EXPECT_EQ(SlotOfKey("123456789", SIZE_MAX), 0xcbf43926) << "the check value of CRC-32";
}

TEST_F(RangeRingTest, TooFewRangesToLevelTheNodesAreNotUsed) {
  Ring& ring = rings_.at(nodes_[1]);
  ring.SetRanges(RangesOf(9), {});
  EXPECT_EQ(ring.Place(Table(0)).owner, Owner::kNobody);
  EXPECT_THAT(ring.ListOwners().ranges, testing::IsEmpty());
}

}  // namespace
}  // namespace varve
