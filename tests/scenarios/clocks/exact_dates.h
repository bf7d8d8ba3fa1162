#pragma once

#include <set>

#include "tests/scenarios/clocks/confirmations.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {

class ExactDates : public testing::Test {
 protected:
  Timestamp TrueDate() { return cluster_.outside().WallTime(); }
  TestNode& AddNodes(int count, ClockError clock = {}) {
    for (int i = 0; i < count; ++i) cluster_.AddNode({.clock = clock, .trust_clock = false});
    cluster_.Put("k", "old");
    cluster_.RunFor(3s);
    return cluster_.leader();
  }
  // Notes the date of each acknowledgement, and one shortly before the next write.
  void WriteFor(Duration time, Duration spacing = 30ms) {
    for (const Timestamp end = TrueDate() + time; TrueDate() < end;) {
      const std::string value = std::to_string(states_.size());
      cluster_.Put("k", value);
      states_.emplace_back(TrueDate(), value);
      cluster_.RunFor(spacing);
      states_.emplace_back(TrueDate() - kClockGrain, value);
    }
  }
  std::set<std::string> Answers() {
    cluster_.RunFor(5s);
    std::set<std::string> answers;
    for (const auto& [date, value] : states_) {
      const std::string found = cluster_.leader().Get("k", When::Date(date));
      answers.insert(found == value ? "exact" : found);
    }
    return answers;
  }
  void CrashAtEachPhaseOfASecond() {
    for (int i = 0; i < 8; ++i) {
      WriteFor(3s + i * 125ms - Duration(TrueDate().value) % 1s);
      AwaitLoggedConfirmations(cluster_);
      cluster_.CutPower();
      cluster_.RunFor(1500ms);
      states_.emplace_back(TrueDate(), states_.back().second);
      RestartAll(cluster_);
    }
  }
  // Holds "new" back in the store. Gives a date halfway through, at which LATEST gave "old".
  Timestamp LandLate(
      Duration hold, Callback at_end = [] {}, Fate fate = Fate::kHold, Duration after = 2s) {
    cluster_.Set("lease", 20s);
    cluster_.Put("k", "old");
    TestNode& leader = cluster_.leader();
    SimStore::Trap records(cluster_.store(), Creates("log/", leader), fate);
    auto write = leader.SubmitAsync(Write(OpKind::kPut, "k", "new"));
    cluster_.RunFor(hold / 2);
    const Timestamp date = TrueDate();
    EXPECT_EQ(leader.Get("k"), "old");
    cluster_.RunFor(hold / 2);
    at_end();
    records.Release();
    cluster_.RunFor(after);
    return date;
  }

  TestCluster cluster_{{.nodes = 0, .settings = {.retention = 24h, .checkpoint_interval = 700ms}}};
  std::vector<std::pair<Timestamp, std::string>> states_;
};

}  // namespace varve::sim
