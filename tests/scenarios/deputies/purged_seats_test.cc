// What PURGE does to the tail of the log that each seat keeps in its --log-dir (C5).
#include "tests/scenarios/deputies/durable_stories.h"

namespace varve::sim {
namespace {

constexpr std::string_view kSecret = "4111 1111 1111 1111";

class PurgingSeats : public DurableTest {
 protected:
  static bool HasSecret(TestNode& node) {
    return std::ranges::any_of(node.seat_drive().synced(), [](const std::string& file) {
      return file.find(kSecret) != std::string::npos;
    });
  }

  void DeleteTheCard() {
    cluster_.Delete("card");
    cluster_.Set("retention", 1s);
    cluster_.RunFor(3s);
  }

  Pending<Status> Purge(TestNode& node) {
    return client_.emplace(node.Connect()).Call([](Session& session) {
      return session.Purge({.prefix = "card"});
    });
  }

  std::optional<TestClient> client_;
};

TEST_F(PurgingSeats, LeavesNoValueOnASeatOrAFormerOne) {
  // No later group is as long, so none overwrites its end.
  const std::string card = std::string(3 * kKiB, 'c') + std::string(kSecret);
  Commit commit = Write(OpKind::kPut, "card", card);
  for (int i = 0; i < 9; ++i)
    commit.ops.push_back({.key = fmt::format("card{}", i), .value = Bytes(card)});
  ASSERT_EQ(Outcome(leader().Submit(commit)), "OK");
  TestNode& former = deputy(0);
  former.Kill();
  AwaitDurablePanel();
  for (int i = 0; i < 9; ++i) cluster_.Delete(fmt::format("card{}", i));
  DeleteTheCard();
  former.Start();
  cluster_.WaitUntil([&] { return former.healthy(); }, "the former seat");

  ASSERT_TRUE(HasSecret(former) && HasSecret(leader()));
  ASSERT_EQ(Outcome(Purge(leader()).get()), "OK");
  for (TestNode& node : cluster_.nodes()) EXPECT_FALSE(HasSecret(node)) << node.name();
}

class PurgingSeatsAmidPowerCuts : public testing::WithParamInterface<int>, public PurgingSeats {};

TEST_P(PurgingSeatsAmidPowerCuts, LosesNoWriteAndNeedsNoTakeover) {
  cluster_.Put("card", std::string(kSecret));
  DeleteTheCard();
  const Pending<Status> purge = Purge(other());
  for (int row = 0; leader().view()->checkpoint->manifest().last_purge == CheckpointId{}; ++row) {
    leader().Put(Shipment(row), "v");
  }
  const SimStore::Trap hang(cluster_.store(), Creates("log/", leader()), Fate::kHold);
  for (int row = 0; row < GetParam(); ++row) leader().Put(Shipment(row), "only on the seats");
  client_.reset();
  for (TestNode& node : cluster_.nodes()) {
    node.Kill();
    node.seat_drive().CutPower();
  }
  for (TestNode& node : cluster_.nodes()) {
    if (&node == &leader()) node.options().may_lead = false;
    node.Start();
  }
  cluster_.Put("k", "new");
  cluster_.CatchUp();
  cluster_.ExpectMatchesOracle();
}

INSTANTIATE_TEST_SUITE_P(Writes, PurgingSeatsAmidPowerCuts, testing::Values(0, 1, 2, 4, 8, 16, 64));

}  // namespace
}  // namespace varve::sim
