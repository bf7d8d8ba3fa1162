// Whom a leader picks as deputies, and when it changes them.
#include <set>

#include "tests/scenarios/deputies/stories.h"

namespace varve::sim {
namespace {

class Seats : public DeputiesTest {
 protected:
  // Each letter is the zone of one node, of which there are five or more.
  void RestartIn(std::string_view zones) {
    while (cluster_.nodes().size() < zones.size()) cluster_.AddNode({.trust_clock = false});
    for (size_t i = 0; i < zones.size(); ++i) cluster_.nodes()[i].options().zone = zones[i];
    RestartAll(cluster_);
    Settle();
  }

  void Settle() {
    cluster_.RunFor(3s);
    AwaitPanel();
  }

  size_t Zones() const {
    std::set<std::string> zones;
    for (TestNode* member : seated_) zones.insert(member->options().zone);
    return zones.size();
  }

  // These run for 1 ms in 31, all at the same time.
  void Stutter(const std::vector<TestNode*>& nodes, Duration length) {
    for (Duration left = length; left > 0s; left -= 31ms) {
      std::ranges::for_each(nodes, &TestNode::Freeze);
      cluster_.RunFor(30ms);
      std::ranges::for_each(nodes, &TestNode::Thaw);
      cluster_.RunFor(1ms);
    }
  }
};

TEST_F(Seats, SpanEveryZoneWhoeverLeads) {
  RestartIn("aaabbbccc");
  for (TestNode& node : cluster_.nodes()) {
    cluster_.Promote(node);
    Settle();
    EXPECT_EQ(Zones(), 3) << node.name();
  }
}

TEST_F(Seats, OutliveTheLossOfTheLeadersZone) {
  RestartIn("aaaab");
  cluster_.Promote(cluster_.node("n0"));
  Settle();
  for (TestNode& node : cluster_.nodes()) {
    if (node.options().zone == "a") node.Kill();
  }
  cluster_.Put("k", "new");
}

TEST_F(Seats, TakeInAZoneThatComesLater) {
  RestartIn("aaabb");
  ASSERT_EQ(Zones(), 2);
  cluster_.AddNode({.zone = "c", .trust_clock = false});
  Settle();
  EXPECT_EQ(Zones(), 3);
}

TEST_F(Seats, StayFilledIfTheOnlyNodeOfAZoneCannotServe) {
  cluster_.AddNode({.zone = "b", .has_ledger = false, .trust_clock = false});
  deputy(0).Kill();
  Settle();
  const PanelId panel = leader().view()->panel->id;
  cluster_.RunFor(70s);
  EXPECT_EQ(leader().view()->panel->id, panel);
}

TEST_F(Seats, AreNotGivenByName) {
  std::set<std::string> deputies;
  for (int round = 0; round < 12; ++round) {
    for (const uint32_t count : {0, 2}) {
      ASSERT_EQ(Outcome(cluster_.leader().Submit(Configure{.deputies = count})), "OK");
      // The leader forgets whom it has tried.
      cluster_.RunFor(count == 0 ? 61s : 1s);
    }
    AwaitPanel();
    deputies.insert({deputy(0).name(), deputy(1).name()});
  }
  EXPECT_EQ(deputies.size(), 4);
}

TEST_F(Seats, StayPutIfEveryFollowerIsAsSlow) {
  const PanelId panel = leader().view()->panel->id;
  Stutter({&deputy(0), &deputy(1), &other(0), &other(1)}, 70s);
  EXPECT_EQ(leader().view()->panel->id, panel);
}

TEST_F(Seats, KeepAZoneWhoseOnlyNodeIsSlow) {
  RestartIn("aaaab");
  cluster_.Promote(cluster_.node("n0"));
  Settle();
  Stutter({&cluster_.node("n4")}, 10s);
  AwaitPanel();
  EXPECT_EQ(Zones(), 2);
}

TEST_F(Seats, AreNotNamedByALeaderWithNoLedger) {
  other().options().has_ledger = false;
  other().Restart();
  cluster_.Promote(other());
  cluster_.RunFor(5s);
  EXPECT_EQ(other().view()->panel, nullptr);
}

}  // namespace
}  // namespace varve::sim
