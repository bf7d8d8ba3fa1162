// A write that the store held up is shown from when it took effect, and not from its timestamp (F9).
#include <list>
#include <map>

#include "tests/scenarios/clocks/exact_dates.h"
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

using testing::AnyOf;

constexpr Duration kTooSoon = kLongestUnderWay + 100ms;

enum class End : uint8_t { kCrash, kHandover, kPowerCut };

// The parameters are the error of the nodes' clocks, how the leader ends, and how long after the
// stall. Times are in milliseconds.
class LeaderEndsAfterAStall : public ExactDates,
                              public testing::WithParamInterface<std::tuple<int, End, int>> {
 protected:
  // Gives a date that was too soon to show the write.
  Timestamp Stall(Duration hold) {
    const auto [error, end, after] = GetParam();
    TestNode& leader = cluster_.leader();
    const Timestamp landed = LandLate(hold, [] {}, Fate::kHold, after * 1ms) + hold / 2;
    if (end == End::kCrash) leader.Restart();
    if (end == End::kHandover) cluster_.Promote(cluster_.follower());
    if (end == End::kPowerCut) {
      cluster_.CutPower();
      cluster_.RunFor(1s);
      RestartAll(cluster_);
    }
    cluster_.RunFor(30s);
    return landed - kTooSoon;
  }

  void Check(Duration checkpoint_interval) {
    cluster_.store().conditions().dates = StoreDates::kExact;
    AddNodes(3, {.wall_offset = std::get<0>(GetParam()) * 1ms});
    cluster_.Set("checkpoint-interval", checkpoint_interval);
    for (const Duration hold : {1200ms, 3000ms}) {
      const Timestamp date = Stall(hold);
      TestNode& node = cluster_.leader();
      EXPECT_THAT(node.Get("k", When::Date(date)), AnyOf("old", "ERR")) << hold / 1ms;
      EXPECT_EQ(node.Get("k", When::Ago(TrueDate() - date)), "old") << hold / 1ms;
      EXPECT_EQ(node.Get("k", When::Date(date + 5s)), node.Get("k"));
    }
  }
};

TEST_P(LeaderEndsAfterAStall, AndItsWriteIsNotShownTooSoon) { Check(1h); }
TEST_P(LeaderEndsAfterAStall, AndItsWriteIsNotShownTooSoonFromACheckpoint) { Check(700ms); }

INSTANTIATE_TEST_SUITE_P(
    Ends, LeaderEndsAfterAStall,
    testing::Combine(testing::Values(0, 100, -400),
                     testing::Values(End::kCrash, End::kHandover, End::kPowerCut),
                     testing::Values(0, 100, 600)));

TEST(AgesOnASlowStore, AreServedAndShowNoWriteTooSoon) {
  TestCluster cluster({.node = {.trust_clock = false}, .like_minio = true});
  cluster.Put("k", "0");
  SetStoreLatency(cluster, 700ms);
  cluster.RunFor(20s);
  TestNode& leader = cluster.leader();
  struct Read {
    Duration age;
    Pending<std::string> answer;
  };
  std::list<Read> reads;
  std::map<std::string, int> outcomes;
  std::vector<Pending<Result<Receipt>>> writes;
  std::vector<Timestamp> acknowledged{{}};
  for (int i = 1; i <= 150 || !reads.empty(); ++i, cluster.RunFor(100ms)) {
    const Timestamp now = cluster.outside().WallTime();
    writes.push_back(leader.SubmitAsync(Write(OpKind::kPut, "k", std::to_string(i))));
    while (writes[acknowledged.size() - 1].ready()) acknowledged.push_back(now);
    reads.remove_if([&](Read& read) {
      if (!read.answer.ready()) return false;
      const std::string found = read.answer.get();
      if (std::isdigit(found.front()) == 0) {
        ++outcomes[found];
      } else if (const size_t shown = std::stoul(found);
                 shown >= acknowledged.size() || acknowledged[shown] > now - read.age + kTooSoon) {
        ++outcomes["too soon"];
      }
      return true;
    });
    if (i > 150) continue;
    for (TestNode* node : {&leader, &cluster.follower()}) {
      for (const Duration age : {100ms, 1000ms, 2000ms, 4000ms, 10'000ms}) {
        reads.push_back({age, node->GetAsync("k", When::Ago(age))});
      }
    }
  }
  EXPECT_THAT(outcomes, testing::IsEmpty());
}

}  // namespace
}  // namespace varve::sim
