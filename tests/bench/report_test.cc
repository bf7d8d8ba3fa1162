#include "bench/report/report.h"

#include <cmath>
#include <sstream>

#include <gmock/gmock.h>

#include "bench/report/merge.h"

namespace varve::bench {
namespace {

using testing::HasSubstr;

TEST(Histogram, RoundsUpByAtMostOnePartIn64) {
  for (int64_t us = 1; us < 100'000'000; us += 1 + (us / 50)) {
    Histogram waits;
    waits.Add(Duration(us));
    waits.Add(1h);
    const double ms = static_cast<double>(us) / 1000;
    ASSERT_GE(waits.PercentileMs(0.5), ms);
    ASSERT_LE(waits.PercentileMs(0.5), ms * 65 / 64);
  }
}

TEST(Histogram, CountsNoWaitUnderALimitThatItPassed) {
  Histogram waits;
  for (const Duration wait : {100us, 101us, 4900us, 5001us}) waits.Add(wait);
  EXPECT_EQ(waits.CountUpTo(99us), 0);
  EXPECT_EQ(waits.CountUpTo(100us), 1);
  EXPECT_EQ(waits.CountUpTo(5ms), 3);
  EXPECT_EQ(waits.CountUpTo(1h), 4);
  EXPECT_EQ(waits.total(), 10'102us);
}

TEST(Histogram, CountsAFailureAsAnInfiniteWait) {
  Histogram waits;
  for (int answer = 0; answer < 99; ++answer) waits.Add(1ms);
  waits.AddFailure();
  EXPECT_EQ(waits.PercentileMs(0.99), 1);
  EXPECT_TRUE(std::isinf(waits.PercentileMs(0.999)));
}

TEST(HostUsage, ReadsStolenTimeAndCountsASharedMachineOnce) {
  std::istringstream proc_stat("cpu  10 20 30 40 50 60 70 250 90 100\ncpu0 1 2 3 4 5 6 7 8 9 10\n");
  EXPECT_EQ(StolenTime(proc_stat), 2500ms);
  HostUsage usage{.generator_cores = 1, .stolen_cores = {1, 0}};
  usage.Merge({.generator_cores = 2, .stolen_cores = {1, 3}});
  EXPECT_EQ(usage.generator_cores, 3);
  EXPECT_THAT(usage.stolen_cores, testing::ElementsAre(1, 3));
}

// A run of 300 seconds on two nodes, which is held until a test spoils it.
class Verdict : public testing::Test {
 protected:
  Verdict() {
    for (const char* name : {"node0", "node1"}) {
      results_.nodes.push_back(
          {.info = {.fields = {{"varve_name", name}}},
           .answering = true,
           .rises = {{"varve_checkpoints_adopted", 9}, {"varve_pruned_bytes", 1}}});
    }
    for (int second = 0; second < 300; ++second) {
      Add(second, Kind::kLatestRead, 1000, 1ms);
      Add(second, Kind::kWrite, 10, 9ms);
      results_.total.commits += 10;
    }
  }

  void Add(int64_t second, Kind kind, int count, Duration wait, size_t node = 0) {
    Tallies tallies;
    for (int request = 0; request < count; ++request) tallies[second].WaitsAt(node, kind).Add(wait);
    results_.Add(tallies);
  }

  // The text's last lines: the verdict and its reasons.
  std::string Ending() const {
    const std::string text = Describe(Summarize(results_));
    return text.substr(text.rfind("\n\n") + 2);
  }

  Results results_;
};

TEST_F(Verdict, ComparesTheSecondsOfPickupsWithTheOthers) {
  results_.nodes[0].pickup_seconds = {30, 60};
  results_.nodes[1].pickup_seconds = {31};
  Add(30, Kind::kPastRead, 100, 2ms);
  Add(31, Kind::kPastRead, 100, 4ms);
  const Json summary = Summarize(results_);
  EXPECT_EQ(summary["pickup_seconds"],
            Json({{"count", 3}, {"median_p99_ms", 2}, {"worst_p99_ms", 4}}));
  EXPECT_EQ(summary["other_seconds"],
            Json({{"count", 297}, {"median_p99_ms", 1}, {"worst_p99_ms", 1}}));
}

TEST_F(Verdict, CountsTheSecondsWithinTheLimit) {
  for (const int second : {7, 8, 9}) Add(second, Kind::kPastRead, 100, second * 1ms);
  EXPECT_EQ(Summarize(results_)["seconds_within_limit"]["share"], 0.99);
  results_.scenario.network_round_trip = 3ms;
  EXPECT_EQ(Summarize(results_)["seconds_within_limit"]["count"], 299);
}

TEST_F(Verdict, CostOfARequestLeavesOutTheLeaderAndStolenTimeChangesNothing) {
  results_.nodes[0].info.fields["varve_role"] = "follower";
  results_.nodes[1].info.fields["varve_role"] = "leader";
  for (NodeRecord& node : results_.nodes) {
    node.watched = 300s;
    node.rises["used_cpu_sys"] = 6.06;
  }
  Add(0, Kind::kLatestRead, 100'000, 1ms, 1);
  results_.host.stolen_cores = {0, 9, 3};
  EXPECT_THAT(Describe(Summarize(results_)),
              HasSubstr("system=varve verdict=held p50_ms=1.00 p99_ms=1.00 p99_9_ms=1.00 "
                        "worst_second_ms=1.00 seconds_within=1.000 stolen_cores=4.00 "
                        "follower_us=20.0 node_cores=0.04 "));
}

TEST_F(Verdict, PausedNodeHasCaughtUpOnceItsReadsStayNormal) {
  results_.scenario.fault = Fault::kPauseFollower;
  results_.scenario.fault_at = 1s;
  results_.scenario.pause_length = 2s;
  results_.struck_node = 1;
  const auto waited = [&](int64_t tenth, std::initializer_list<double> longest) {
    for (const double ms : longest) results_.total.NoteRead(1, Tenths(tenth++), ms);
    return Summarize(results_)["catch_up"]["seconds"];
  };
  for (int tenth = 0; tenth < 50; ++tenth) results_.total.NoteRead(0, Tenths(tenth), 1);
  EXPECT_EQ(waited(0, {7, 8, 90}), nullptr);
  EXPECT_EQ(waited(30, {900, 16, 16, 17, 2}), nullptr);
  EXPECT_THAT(Describe(Summarize(results_)), HasSubstr("not before the end"));
  EXPECT_EQ(waited(36, {2, 16}), nullptr) << "no read was due in tenth 35";
  EXPECT_EQ(waited(38, {2, 500}), 0.6);
}

TEST_F(Verdict, FloorNeedsNoPickupsAndSaysWhatItIs) {
  results_.scenario.floor = true;
  for (NodeRecord& node : results_.nodes) node.rises.clear();
  EXPECT_EQ(Ending(), "THE FLOOR: HELD\n");
  EXPECT_THAT(Describe(Summarize(results_)), HasSubstr("none was checked"));
  Add(41, Kind::kPastRead, 250, 6ms);
  EXPECT_THAT(Ending(), HasSubstr("THE FLOOR: NOT HELD"));
}

TEST_F(Verdict, StallInTheWarmUpDoesNotCount) {
  Add(-1, Kind::kLatestRead, 1000, 250ms);
  EXPECT_EQ(Ending(), "HELD\n");
}

TEST_F(Verdict, OneBadSecondIsEnoughThoughTheWholeRunHidesIt) {
  Add(41, Kind::kPastRead, 250, 250ms, 1);
  EXPECT_EQ(
      Ending(),
      "NOT HELD\n  - the reads' p99 in the worst second was 250 ms, over the limit of 5 ms\n");
  const Json summary = Summarize(results_);
  EXPECT_LT(summary["waits"]["reads"]["p99_9_ms"], 2);
  EXPECT_EQ(summary["worst_second"]["second"], 42);
  EXPECT_EQ(summary["worst_second_on_a_node"]["node"], "node1");
  EXPECT_EQ(summary["nodes"][1]["read_p99_ms_by_second"][41], 250);
  EXPECT_LT(summary["nodes"][0]["read_p99_ms_by_second"][41], 2);
}

TEST_F(Verdict, SlowTailOfReadsIsNotHeld) {
  for (int second = 0; second < 300; ++second) Add(second, Kind::kLatestRead, 5, 11ms);
  EXPECT_THAT(Ending(), HasSubstr("NOT HELD\n  - the reads' p99.9 was 11.00 ms"));
}

TEST_F(Verdict, SlowWritesAndDocumentsAreAllowedOnlyTheStoresRoundTrip) {
  Add(0, Kind::kWrite, 100, 60ms);
  Add(0, Kind::kDocumentRead, 1, 70ms);
  EXPECT_THAT(Ending(), AllOf(HasSubstr("writes' p99 was 60"), HasSubstr("documents' p99 was 70")));
  results_.scenario.store_round_trip = 20ms;
  EXPECT_EQ(Ending(), "HELD\n");
}

TEST_F(Verdict, OneFailureTooManyConflictsOrASlowScanIsNotHeld) {
  results_.total.NoteFailure({ErrorCode::kLagging, "cut off"});
  results_.total.commits = 2'670;
  results_.scans.push_back({.behind = 10s});
  EXPECT_EQ(Ending(),
            "NOT HELD\n  - 1 requests failed\n  - only 89.0% of writes committed\n"
            "  - a scan lost its pace\n");
}

TEST_F(Verdict, RunWithoutPickupsOrPruningIsVoid) {
  results_.nodes[1].rises.clear();
  EXPECT_EQ(Ending(), "VOID\n  - a node picked up no checkpoint\n");
  results_.nodes[0].rises.clear();
  EXPECT_THAT(Ending(), HasSubstr("nothing was pruned"));
}

TEST_F(Verdict, LateGeneratorMakesARunVoidUnlessAnAnswerWasWrong) {
  results_.total.send_delay.Add(6ms);
  EXPECT_THAT(Ending(), HasSubstr("VOID\n  - the generator fell behind"));
  results_.wrong_answers = 2;
  EXPECT_THAT(Ending(), HasSubstr("NOT HELD\n  - 2 answers were wrong"));
}

// The second driver lists the nodes in the other order.
class TwoDrivers : public Verdict {
 protected:
  TwoDrivers() {
    results_.scenario.share.count = 2;
    other_.scenario.share = {.index = 1, .count = 2};
    other_.nodes = {results_.nodes[1], results_.nodes[0]};
  }

  Results other_;
};

TEST_F(TwoDrivers, MergeIntoWhatOneWouldHaveMeasured) {
  const Results first = results_;
  for (const size_t node1 : {0, 1}) {
    Results& results = node1 == 0 ? other_ : results_;
    Tallies tallies;
    for (int ms = 1; ms < 200; ++ms) tallies[41].WaitsAt(node1, Kind::kPastRead).Add(ms * 1ms);
    tallies[42].WaitsAt(node1, Kind::kWrite).AddFailure();
    tallies[42].NoteFailure({ErrorCode::kUnknown, "lost"});
    tallies[42].send_delay.Add(2ms);
    results.Add(tallies);
    results.struck_node = node1;
    results.scans.push_back({.rows = 7, .behind = 10s});
    results.wrong_answers = 1;
    results.wrong_examples = {"stale"};
  }
  const Result<Results> merged = Merge({*Unpack(Pack(other_)), *Unpack(Pack(first))});
  EXPECT_EQ(Summarize(*merged), Summarize(results_));
}

TEST_F(TwoDrivers, MustBothReportTheSameRun) {
  EXPECT_FALSE(Merge({results_}).ok());
  EXPECT_FALSE(Merge({results_, results_}).ok());
  EXPECT_FALSE(Merge({results_, other_, other_}).ok());
  EXPECT_FALSE(Unpack(Pack(other_).substr(0, 40)).ok());
  other_.scenario.floor = true;
  EXPECT_FALSE(Merge({results_, other_}).ok());
  other_.scenario.floor = false;
  other_.scenario.rerun = 1;
  EXPECT_FALSE(Merge({results_, other_}).ok());
}

}  // namespace
}  // namespace varve::bench
