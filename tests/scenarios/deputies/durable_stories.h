// Steps that the stories about `durability deputies` share.
#pragma once

#include "tests/scenarios/deputies/stories.h"

namespace varve::sim {

// The same five nodes, each with a --log-dir, once a durable panel sits.
class DurableTest : public DeputiesTest {
 protected:
  DurableTest() : DeputiesTest(/*has_seat_logs=*/true) {
    SetDurability(Durability::kDeputies);
    AwaitDurablePanel();
  }

  void SetDurability(Durability durability) {
    EXPECT_EQ(Outcome(cluster_.leader().Submit(Configure{.durability = durability})), "OK");
  }

  void AwaitDurablePanel() {
    const auto is_durable = [](const TestNode& node) {
      return node.healthy() && node.view()->leading && node.view()->panel &&
             node.view()->panel->durable;
    };
    AwaitPanel();
    cluster_.WaitUntil([&] { return std::ranges::any_of(cluster_.nodes(), is_durable); },
                       "a durable panel");
    AwaitPanel();
  }

  WorldTime TimeToWrite(TestNode& node, std::string value = "new") {
    const WorldTime began = cluster_.world().now();
    node.Put("k", std::move(value));
    return cluster_.world().now() - began;
  }
};

}  // namespace varve::sim
