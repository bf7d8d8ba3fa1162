// Keys that expire.
#include <gtest/gtest-spi.h>

#include "layers/snapshot.h"
#include "layers/timer.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Commit With(Expiry expiry, Commit commit) {
  commit.expiries.assign(commit.ops.size(), expiry);
  return commit;
}

Commit PutFor(Duration life, std::string key, std::string value = "v") {
  return With(Expiry::After(life), Write(OpKind::kPut, std::move(key), std::move(value)));
}

Commit Renew(Duration life, std::string key) {
  return With(Expiry::After(life), Write(OpKind::kExpire, std::move(key)));
}

class Expiring : public testing::Test {
 protected:
  explicit Expiring(const TestOptions& options = {}) : cluster_(options) {}

  Timestamp Commits(const Commit& commit) {
    const Result<Receipt> receipt = cluster_.follower().Submit(commit);
    EXPECT_EQ(Outcome(receipt), "OK");
    return receipt.ok() ? receipt->ts : Timestamp{};
  }

  template <typename Read>
  auto AtNewest(TestNode& node, Read read) {
    const ViewPtr view = node.view();
    const Snapshot snapshot = *Snapshot::At(view, view->applied_ts());
    return *node.Connect().Call([&](Session&) { return read(snapshot); }).get();
  }

  std::optional<Version> NewestRow(const std::string& key, Space space = Space::kRows) {
    return AtNewest(cluster_.leader(), [&](const Snapshot& at) { return at.Find(space, key); });
  }

  bool Holds(const std::string& key, Space space = Space::kRows) {
    const std::optional<Version> row = NewestRow(key, space);
    return row && row->kind != RowKind::kDelete;
  }

  std::vector<Timestamp> HistoryOf(const std::string& key, size_t limit = 10) {
    std::vector<Timestamp> versions;
    const auto read = [&](const Snapshot& at) { return at.History(key, limit); };
    for (const HistoryEntry& entry : AtNewest(cluster_.leader(), read)) {
      versions.push_back(entry.version);
    }
    return versions;
  }

  TestCluster cluster_;
};

TEST_F(Expiring, IsExactAtEveryTimestampInEveryLayer) {
  cluster_.Put("k", "older");
  cluster_.Cycle();
  const Timestamp end = Commits(PutFor(10s, "k", std::string(1000, 'v'))) + 10s;
  Commits(With(Expiry::At(end), Write(OpKind::kPut, "large", Large('l'))));
  cluster_.RunFor(11s);
  for (int checkpoints = 0; checkpoints < 2; ++checkpoints) {
    for (TestNode& node : cluster_.nodes()) {
      EXPECT_EQ(node.Get("large", end - 1us), Large('l'));
      EXPECT_EQ(node.Get("large", end), kAbsent);
      EXPECT_EQ(node.Get("k", end), kAbsent);
      EXPECT_EQ(node.Scan(end - 1us, {.keys_only = true}).size(), 2U);
      EXPECT_THAT(node.Scan(end, {.keys_only = true}), IsEmpty());
      EXPECT_THAT(node.Scan(end, {.reverse = true}), IsEmpty());
    }
    cluster_.Cycle();
    RestartAll(cluster_);
  }
}

TEST_F(Expiring, EndsPromptlyOnAnIdleCluster) {
  for (Duration life = 100ms; life < 400ms; life += 37ms) {
    Commits(PutFor(life, "k"));
    cluster_.RunFor(life - 50ms);
    EXPECT_EQ(cluster_.follower().Get("k"), "v");
    cluster_.RunFor(70ms);
    EXPECT_EQ(cluster_.follower().Get("k"), kAbsent) << life.count();
  }
}

TEST_F(Expiring, EndsAtOneTimestampThoughALaggingFollowerComesToLead) {
  TestNode& behind = cluster_.follower(1);
  behind.Freeze();
  const Timestamp end = Commits(PutFor(10s, "k")) + 10s;
  cluster_.RunFor(8s);
  behind.Thaw();
  cluster_.CatchUp();
  cluster_.Promote(behind);
  cluster_.RunFor(3s);
  for (TestNode& node : cluster_.nodes()) {
    EXPECT_EQ(node.Get("k", end - 1us), "v");
    EXPECT_EQ(node.Get("k", end), kAbsent);
  }
  EXPECT_FALSE(Holds("k"));
}

TEST_F(Expiring, ADeposedLeadersTimersDeleteNothing) {
  TestNode& old = cluster_.leader();
  Commits(PutFor(5s, "k"));
  old.Freeze();
  for (int second = 0; second < 10; ++second) {
    EXPECT_EQ(cluster_.leader().Submit(Renew(5s, "k"))->number, 1);
    cluster_.RunFor(1s);
  }
  old.Thaw();
  cluster_.RunFor(2s);
  for (TestNode& node : cluster_.nodes()) EXPECT_EQ(node.Get("k"), "v");
}

TEST_F(Expiring, ATimerSparesAKeyThatIsWrittenAfterItFired) {
  Pause pause("reaper.planned");
  Commits(PutFor(1s, "k"));
  pause.WaitUntilReached();
  cluster_.Put("k", "again");
  pause.Release();
  cluster_.RunFor(1s);
  EXPECT_EQ(cluster_.follower().Get("k"), "again");
}

TEST_F(Expiring, TheJudgeTrustsNoEvidenceThatHasExpiredSince) {
  const Pause no_deletes("reaper.planned");
  const Timestamp version = Commits(PutFor(300ms, "k", "41"));
  Commit same_version = Write(OpKind::kCheck, "k");
  same_version.ops[0].if_version = version;
  Commit unchanged = Write(OpKind::kCheck, "k");
  unchanged.read_at = version;
  Pause pause("write.observed", "", 5);
  std::vector<Pending<Result<Receipt>>> answers;
  TestClient client = cluster_.follower().Connect();
  for (const Commit& commit :
       {Write(OpKind::kUpdate, "k"), same_version, unchanged, Renew(1h, "k"), Increment("k")}) {
    answers.push_back(client.SubmitAsync(commit));
  }
  pause.WaitUntilReached();
  cluster_.RunFor(400ms);
  pause.Release();
  for (size_t i = 0; i < 3; ++i) EXPECT_EQ(Outcome(answers[i].get()), "CONFLICT") << i;
  EXPECT_EQ(answers[3].get()->number, 0);
  EXPECT_EQ(answers[4].get()->number, 1);
  EXPECT_EQ(NewestRow("k").value().view().expires_ts(), Timestamp{});
}

TEST_F(Expiring, TheLeadersDeleteChangesNoConditionAndNoHistory) {
  Pause pause("reaper.planned");
  const Timestamp version = Commits(PutFor(1s, "k"));
  pause.WaitUntilReached();
  cluster_.RunFor(1s);
  Commit insert = Write(OpKind::kInsert, "k");
  insert.read_at = cluster_.leader().Now();
  EXPECT_TRUE(Holds("k"));
  EXPECT_THAT(HistoryOf("k"), ElementsAre(version + 1s, version));
  pause.Release();
  cluster_.RunFor(1s);
  EXPECT_FALSE(Holds("k"));
  EXPECT_THAT(HistoryOf("k"), ElementsAre(version + 1s, version));
  EXPECT_THAT(HistoryOf("k", 1), ElementsAre(version + 1s));
  const Timestamp again = Commits(insert);
  EXPECT_THAT(HistoryOf("k"), ElementsAre(again, version + 1s, version));
}

TEST_F(Expiring, ACopyOfAWriteMatchesItsTokenAndExtendsNothing) {
  Commit commit = PutFor(2s, "k");
  commit.token = "token";
  const Timestamp version = Commits(commit);
  cluster_.RunFor(3s);
  EXPECT_EQ(Commits(commit), version);
  EXPECT_EQ(cluster_.leader().Get("k"), kAbsent);
  commit.expiries = {Expiry::After(3s)};
  EXPECT_EQ(Outcome(cluster_.leader().Submit(commit)), "ERR");
}

TEST_F(Expiring, AKeyHasOneTimerHoweverOftenItIsRenewed) {
  const std::string key(kMaxKeyBytes, 'k');
  const std::string first = TimerKey(Commits(PutFor(1h, key, "1")) + 1h, key);
  cluster_.Cycle();
  Commits(Increment(key));
  EXPECT_TRUE(Holds(first, Space::kTimers));
  const std::string second = TimerKey(Commits(Renew(2h, key)) + 2h, key);
  EXPECT_FALSE(Holds(first, Space::kTimers));
  EXPECT_TRUE(Holds(second, Space::kTimers));
  cluster_.Delete(key);
  EXPECT_FALSE(Holds(second, Space::kTimers));
}

TEST_F(Expiring, ANewLeaderDeletesWhatIsDueAndThenDropsTheTimers) {
  Commit commit;
  for (int row = 0; row < 9'000; ++row) commit.ops.push_back({OpKind::kPut, Shipment(row)});
  const Timestamp end = Commits(With(Expiry::After(20s), commit)) + 20s;
  cluster_.Cycle();
  RestartAll(cluster_);
  EXPECT_FALSE(cluster_.leader().view()->checkpoint->manifest().tree.timer_runs.empty());
  cluster_.RunFor(21s);
  EXPECT_EQ(cluster_.times_reached("expiry.row_reaped"), commit.ops.size());
  cluster_.MoveHorizonPast(end + 5s);
  cluster_.Cycle(2);
  EXPECT_THAT(cluster_.leader().view()->checkpoint->manifest().tree.timer_runs, IsEmpty());
}

TEST_F(Expiring, CompactionKeepsAnExpiredRowThatHidesAnOlderOne) {
  const Pause no_deletes("reaper.planned");
  cluster_.Put("k", "older");
  cluster_.Cycle();
  cluster_.Set("retention", 1s);
  Commits(PutFor(1s, "k"));
  cluster_.RunFor(5s);
  for (int i = 0; i < 3; ++i) {
    cluster_.Cycle();
    EXPECT_EQ(cluster_.follower().Get("k"), kAbsent);
  }
}

TEST_F(Expiring, ALargeValueSurvivesAChangeOfItsExpiry) {
  TestClient client = cluster_.follower().Connect();
  cluster_.Put("old", Large('o'));
  cluster_.Cycle(2);
  // The last finds a value that is newer than its evidence.
  auto answers = std::array{client.SubmitAsync(Renew(1h, "old")),
                            client.SubmitAsync(Write(OpKind::kPut, "new", Large('n'))),
                            client.SubmitAsync(Renew(1h, "new"))};
  for (auto& answer : answers) EXPECT_EQ(Outcome(answer.get()), "OK");
  EXPECT_EQ(cluster_.times_reached("expiry.large_value_copied"), 1U);
  EXPECT_EQ(cluster_.times_reached("expiry.pointer_shared"), 1U);
  cluster_.MoveHorizonPast(cluster_.leader().Now());
  CollectWithoutStragglers(cluster_);
  RestartAll(cluster_);
  EXPECT_THAT(cluster_.follower().Scan(), ElementsAre("new=" + Large('n'), "old=" + Large('o')));
}

TEST_F(Expiring, ABlobWhoseTicketHasClosedGainsNoPointer) {
  cluster_.RunFor(10s);  // A new leader closes no ticket until it has heard from every node.
  cluster_.Put("k", "small");
  Pause pause("write.observed");
  auto renewal = cluster_.follower().SubmitAsync(Renew(1h, "k"));
  pause.WaitUntilReached();
  const Timestamp version = cluster_.Put("k", Large('l'));
  cluster_.RunFor(500ms);
  cluster_.Cycle();
  ASSERT_GT(cluster_.leader().view()->state->closed_blob_ticket, version);
  pause.Release();
  EXPECT_EQ(Outcome(renewal.get()), "UNAVAILABLE");
  EXPECT_EQ(cluster_.follower().Submit(Renew(1h, "k"))->number, 1);
}

TEST_F(Expiring, OpenBugRefusesARenewalThatALargeValueOvertakes) {
  cluster_.RunFor(10s);
  cluster_.Put("k", "small");
  Pause pause("write.observed");
  auto renewal = cluster_.follower().SubmitAsync(Renew(1h, "k"));
  pause.WaitUntilReached();
  cluster_.Put("k", Large('l'));
  cluster_.RunFor(500ms);
  cluster_.Cycle();
  pause.Release();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Outcome(renewal.get()), "OK"), "UNAVAILABLE");
}

TEST_F(Expiring, OpenBugDeletesNoKeyAfterOneWhoseTableIsLost) {
  Commits(PutFor(1min, "lost"));
  cluster_.Cycle();
  const ObjectId table =
      cluster_.leader().view()->checkpoint->manifest().tree.row_runs.at(0).tables.at(0).id;
  cluster_.store().Remove(ObjectName(ObjectKind::kTable, table));
  RestartAll(cluster_);
  Commits(PutFor(2min, "sound"));
  cluster_.RunFor(3min);
  EXPECT_EQ(cluster_.follower().Get("sound"), kAbsent);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(Holds("sound")), "Holds");
}

class ExpiringWithShortHistory : public Expiring {
 protected:
  ExpiringWithShortHistory()
      : Expiring({.settings = {.retention = 1s, .checkpoint_interval = 1s}}) {}
};

TEST_F(ExpiringWithShortHistory, LargeValuesGiveTheirRoomBackWithNoClientsHelp) {
  for (int row = 0; row < 20; ++row) Commits(PutFor(5s, Shipment(row), Large('l', 256 * kKiB)));
  EXPECT_GT(cluster_.store().TotalBytes("blobs/"), 5 * kMiB);
  cluster_.WaitUntil([&] { return cluster_.store().TotalBytes("blobs/") == 0; }, "room", 1min);
}

class ExpiringInGaps : public Expiring {
 protected:
  ExpiringInGaps() : Expiring({.nodes = 2, .node = {.storage = {.skip_rows = 4}}}) {}
};

TEST_F(ExpiringInGaps, AGapBeginsOnlyAtTheExpiryAndEndsWithTheNextWrite) {
  const Pause no_deletes("reaper.planned");
  Commit commit;
  for (int row = 0; row < 500; ++row) commit.ops.push_back({OpKind::kPut, Shipment(row)});
  commit = With(Expiry::After(1s), commit);
  // A scan looks for a gap only once it has passed some absent keys.
  std::fill_n(commit.expiries.begin(), 50, Expiry::After(500ms));
  const Timestamp end = Commits(commit) + 1s;
  cluster_.RunFor(2s);
  cluster_.ExpectMatchesOracle();
  cluster_.ExpectMatchesOracle(end - 1us);
  cluster_.Put(Shipment(250), "again");
  cluster_.ExpectMatchesOracle();
  EXPECT_GT(cluster_.times_reached("scan.gap_entered"), 0U);
}

}  // namespace
}  // namespace varve::sim
