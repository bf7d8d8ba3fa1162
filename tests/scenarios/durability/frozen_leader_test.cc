// A leader whose clock stood still, on a store that lets a create replace an object. Only a
// candidate's bid can tell it that its record is contested (L12).
#include "log/bid.h"
#include "log/twin.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// The leader is frozen with a record on its way, and will get no later one in.
class FrozenLeader : public testing::Test {
 protected:
  static TestNode& RestartLikeMinio(TestCluster& cluster) {
    for (TestNode& node : cluster.nodes()) {
      node.options().host_clock = node.options().trust_clock = false;
    }
    cluster.store().conditions().may_misplace = true;
    RestartAll(cluster);
    return cluster.leader();
  }

  FrozenLeader() {
    cluster.Put("before", "v");
    record.emplace(cluster.store(), Creates("log/", old, 1), Fate::kHold);
    write = old.SubmitAsync(Write(OpKind::kInsert, "lock", "old"));
    WaitUntilCaught(cluster, *record);
    slot = record->caught().front();
    position = *ParseRecordName(slot);
    next_record.emplace(cluster.store(),
                        Creates(RecordName({position.epoch, position.slot + 1}), old), Fate::kFail);
    old.FreezeWithClock();
  }

  // Not the bid, whose name begins with the slot's.
  StoreFilter Fences() const { return {StoreOp::kCreate, slot, next.name(), SIZE_MAX, true}; }

  // The candidate is frozen and cut off, so only the store can tell it of the record.
  void AcknowledgeWhileHolding(SimStore::Trap& candidates_request) {
    WaitUntilCaught(cluster, candidates_request);
    next.Freeze();
    next.Isolate();
    record->Release();
    old.Thaw();
    ASSERT_EQ(Outcome(write->get()), "OK");
  }

  void ExpectToOutliveItsLeader(SimStore::Trap& candidates_request) {
    old.Kill();
    cluster.store().LetReplace(slot);
    candidates_request.Release();
    next.Thaw();
    cluster.RunFor(5s);
    EXPECT_EQ(next.Get("lock"), "old");
  }

  TestCluster cluster{{.nodes = 2}};
  TestNode& old = RestartLikeMinio(cluster);
  TestNode& next = cluster.follower();
  std::optional<SimStore::Trap> record, next_record;
  std::optional<Pending<Result<Receipt>>> write;
  std::string slot;
  LogPosition position;
};

TEST_F(FrozenLeader, KeepsItsRecordThoughALateFenceReplacesIt) {
  SimStore::Trap fence(cluster.store(), Fences(), Fate::kHold);
  AcknowledgeWhileHolding(fence);
  ExpectToOutliveItsLeader(fence);
}

TEST_F(FrozenLeader, KeepsItsRecordIfTheBidComesTooLateToBeSeen) {
  SimStore::Trap bid(cluster.store(), Creates(BidName(position), next), Fate::kHold);
  AcknowledgeWhileHolding(bid);
  EXPECT_FALSE(cluster.store().Read(TwinName(slot)));
  ExpectToOutliveItsLeader(bid);
}

TEST_F(FrozenLeader, KeepsItsRecordIfTheBidCannotBeRead) {
  const SimStore::Trap looks(cluster.store(), {StoreOp::kGet, BidName(position)}, Fate::kFail);
  SimStore::Trap fence(cluster.store(), Fences(), Fate::kHold);
  AcknowledgeWhileHolding(fence);
  ExpectToOutliveItsLeader(fence);
}

TEST_F(FrozenLeader, DoesNotAcknowledgeARecordThatReplacedAFenceLongAgo) {
  next.Put("lock", "new");
  CollectWithoutStragglers(cluster);
  WaitUntilCollected(cluster, TwinName(slot));
  next.Isolate();
  cluster.store().LetReplace(slot);
  record->Release();
  old.Thaw();

  EXPECT_NE(Outcome(write->get()), "OK");
  EXPECT_EQ(next.Get("lock"), "new");
}

TEST_F(FrozenLeader, IsReplacedInAStoreWithNoRoomForTheBid) {
  const SimStore::Trap bid(cluster.store(), Creates(BidName(position), next, 1), Fate::kFail);
  WaitUntilCaught(cluster, bid);
  cluster.store().SetCapacity(cluster.store().UsedBytes());
  cluster.WaitUntil([&] { return next.view()->leading; }, "the election");
  EXPECT_TRUE(cluster.store().Read(BidName(position)));
  EXPECT_EQ(next.Get("before"), "v");
}

TEST_F(FrozenLeader, LeadsOnAfterABidThatCameToNothingAndCollectsIt) {
  SimStore::Trap fence(cluster.store(), Fences(), Fate::kHold);
  next_record.reset();
  AcknowledgeWhileHolding(fence);
  fence.Release();
  next.Thaw();
  cluster.Heal();
  ASSERT_TRUE(cluster.store().Read(BidName(position)));
  CollectWithoutStragglers(cluster);

  WaitUntilCollected(cluster, BidName(position));
  EXPECT_EQ(EpochOf(cluster.leader()), position.epoch.number);
}

TEST(Bids, AreNeitherMadeNorSoughtOnOtherStores) {
  TestCluster cluster({.nodes = 2});
  const SimStore::Trap gets(cluster.store(), {StoreOp::kGet, "log/"}, Fate::kNormal);
  const SimStore::Trap creates(cluster.store(), {StoreOp::kCreate, "log/"}, Fate::kNormal);
  TestNode& next = cluster.follower();
  cluster.leader().Kill();
  next.Put("k", "v");
  for (const SimStore::Trap* trap : {&gets, &creates}) {
    ASSERT_FALSE(trap->caught().empty());
    for (const std::string& name : trap->caught()) EXPECT_FALSE(ParseBidName(name)) << name;
  }
}

}  // namespace
}  // namespace varve::sim
