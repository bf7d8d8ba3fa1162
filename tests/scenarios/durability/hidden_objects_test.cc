// A store like MinIO says "not found" of objects that it has. That costs only time (O6, L12, L13).
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class HiddenObjects : public testing::Test {
 protected:
  HiddenObjects() { cluster_.Put("lock", "first"); }

  // Hides what has been written under these prefixes since `before_` was listed.
  void HideNew(const std::vector<std::string_view>& prefixes) {
    for (const std::string_view prefix : prefixes) {
      for (const std::string& name : store_.Names(prefix)) {
        if (!std::ranges::binary_search(before_, name)) store_.Hide(name);
      }
    }
  }
  void ShowAll() {
    for (const std::string& name : store_.Names()) store_.Show(name);
  }

  // A node that knows nothing starts alone. It must wait, and then have the value.
  void ExpectNewcomerToWaitFor(std::string_view value) {
    TestNode& newcomer = cluster_.nodes().emplace_back(cluster_, "newcomer", NodeOptions{});
    newcomer.Start();
    cluster_.RunFor(20s);
    EXPECT_FALSE(newcomer.serving() && newcomer.view()->leading);
    ShowAll();
    EXPECT_EQ(cluster_.leader().Get("lock"), value);
  }

  TestCluster cluster_{
      {.nodes = 1, .node = {.host_clock = false, .trust_clock = false}, .like_minio = true}};
  SimStore& store_ = cluster_.store();
  // With no new root, only the log says how far it goes.
  const SimStore::Trap roots_{store_, {StoreOp::kCreate, "roots/"}, Fate::kFail};
  TestNode& old_ = cluster_.leader();
  std::vector<std::string> before_;
};

TEST_F(HiddenObjects, DoNotCutTheLogShort) {
  before_ = store_.Names();
  old_.Put("lock", "last");
  old_.Kill();
  HideNew({kLogPrefix});
  ExpectNewcomerToWaitFor("last");
}

TEST_F(HiddenObjects, OpenBugCutTheLogShortIfOldWritesAreRepeatedToo) {
  cluster_.RunFor(100ms);
  before_ = store_.Names();
  std::map<std::string, Bytes> writes;
  for (const std::string& name : store_.Names(kLatchPrefix)) writes[name] = *store_.Read(name);
  old_.Put("lock", "last");
  old_.Kill();
  HideNew({kLogPrefix});
  for (const auto& [name, bytes] : writes) store_.Write(name, bytes);
  const std::string value = cluster_.AddNode().Get("lock");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "last"), "value");
}

TEST_F(HiddenObjects, DoNotMakeAUsedStoreLookNew) {
  old_.Kill();
  HideNew({kLogPrefix, kEpochPrefix});
  ExpectNewcomerToWaitFor("first");
}

TEST_F(HiddenObjects, DoNotUndoAnElection) {
  old_.Kill();
  cluster_.RunFor(100ms);
  before_ = store_.Names();
  old_.Start();
  cluster_.Put("lock", "second");
  old_.Kill();
  HideNew({kLogPrefix, kEpochPrefix, kLatchPrefix});
  ExpectNewcomerToWaitFor("second");
}

TEST_F(HiddenObjects, DoNotOpenTheGateOfALeaderThatWasReplaced) {
  TestNode& next = cluster_.AddNode();
  old_.FreezeWithClock();
  old_.Isolate();
  cluster_.RunFor(100ms);
  before_ = store_.Names();
  cluster_.Put("lock", "second");
  HideNew({kEpochPrefix});
  old_.Thaw();

  auto write = old_.SubmitAsync(Write(OpKind::kPut, "lock", "forked"));
  EXPECT_NE(old_.Get("lock"), "first");
  EXPECT_NE(Outcome(write.get()), "OK");
  cluster_.RunFor(6s);
  EXPECT_NE(old_.Get("lock", When::Recent()), "first");
  ShowAll();
  cluster_.Heal();
  cluster_.RunFor(10s);
  EXPECT_EQ(old_.Get("lock"), "second");
  EXPECT_EQ(next.Get("lock"), "second");
}

TEST_F(HiddenObjects, GiveNoStaleRecentReadOnANodeThatFollowsTheStore) {
  TestNode& reader =
      cluster_.AddNode({.may_lead = false, .host_clock = false, .trust_clock = false});
  reader.Isolate();
  reader.Freeze();
  before_ = store_.Names();
  old_.Put("lock", "last");
  cluster_.RunFor(6s);
  old_.Kill();
  HideNew({kLogPrefix});
  reader.Thaw();
  EXPECT_EQ(reader.Get("lock", When::Recent()), "LAGGING");
}

TEST_F(HiddenObjects, AreNotSealedOffByLateCopiesOfLatches) {
  SimStore::Trap copies(store_, Creates(std::string(kLatchPrefix), old_, 40), Fate::kLandTwice);
  while (copies.caught().size() < 40) old_.Put("other", "v");
  before_ = store_.Names();
  old_.Put("lock", "last");
  old_.Kill();
  copies.Release();
  cluster_.RunFor(100ms);
  HideNew({kLogPrefix});
  ExpectNewcomerToWaitFor("last");
}

TEST(LostClaim, LetsNoLeaderThatWasFrozenWithItsClockAcknowledge) {
  TestCluster cluster({.nodes = 2, .node = {.host_clock = false, .trust_clock = false}});
  TestNode& old = cluster.leader();
  const std::string claim = ClaimName(cluster.cluster_id(), EpochOf(old) + 1);
  for (int i = 0; i < 10; ++i) old.Put("lock", "old");
  old.FreezeWithClock();
  old.Isolate();
  cluster.Put("lock", "new");
  cluster.store().Remove(claim);
  old.Thaw();
  EXPECT_NE(Outcome(old.Submit(Write(OpKind::kPut, "lock", "forked"))), "OK");
}

}  // namespace
}  // namespace varve::sim
