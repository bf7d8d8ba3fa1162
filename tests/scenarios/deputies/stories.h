// Steps that the stories about deputies share.
#pragma once

#include "tests/scenarios/stories.h"

namespace varve::sim {

// Five nodes that trust no clock, with two deputies, on a store that takes 20 ms.
class DeputiesTest : public testing::Test {
 protected:
  static constexpr Duration kStoreTime = 20ms;

  explicit DeputiesTest(bool has_seat_logs = false)
      : cluster_({.nodes = 5,
                  .settings = {.retention = 1h, .checkpoint_interval = 1h, .deputies = 2},
                  .node = {.has_seat_log = has_seat_logs, .trust_clock = false}}) {
    cluster_.store().conditions().least_latency = kStoreTime;
    cluster_.store().conditions().most_latency = kStoreTime;
    AwaitPanel();
    cluster_.Put("k", "old");
    cluster_.CatchUp();
  }

  // Waits until a leader has confirmed a panel whose members are all healthy.
  void AwaitPanel() {
    const auto is_healthy = [this](const Panel::Seat& seat) {
      return cluster_.node(seat.name).healthy();
    };
    const auto sits = [&](const TestNode& node) {
      return node.healthy() && node.view()->leading && node.view()->panel &&
             std::ranges::all_of(node.view()->panel->seats, is_healthy);
    };
    cluster_.WaitUntil([&] { return std::ranges::any_of(cluster_.nodes(), sits); }, "a panel");
    seated_.clear();
    others_.clear();
    for (const Panel::Seat& seat : cluster_.leader().view()->panel->seats) {
      seated_.push_back(&cluster_.node(seat.name));
    }
    for (TestNode& node : cluster_.nodes()) {
      if (std::ranges::count(seated_, &node) == 0) others_.push_back(&node);
    }
  }

  // As of the last AwaitPanel.
  TestNode& leader() const { return *seated_.at(0); }
  TestNode& deputy(size_t index) const { return *seated_.at(1 + index); }
  TestNode& other(size_t index = 0) const { return *others_.at(index); }

  WorldTime TimeToRead(TestNode& node, const std::string& expected = "old") {
    const WorldTime began = cluster_.world().now();
    EXPECT_EQ(node.Get("k"), expected);
    return cluster_.world().now() - began;
  }

  bool AnOtherLeads() const {
    return std::ranges::any_of(
        others_, [](const TestNode* node) { return node->serving() && node->view()->leading; });
  }

  void CutOthersOffFrom(const TestNode& member) {
    for (const TestNode* node : others_) {
      cluster_.Block(*node, member);
      cluster_.Block(member, *node);
    }
  }

  TestCluster cluster_;
  std::vector<TestNode*> seated_;
  std::vector<TestNode*> others_;
};

}  // namespace varve::sim
