// The change feed and its cursors, while the layers, the horizon and the lead move.
#include <ranges>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

Pending<Result<ChangePage>> AskChanges(TestClient client, Timestamp since, ChangeQuery query = {},
                                       Duration block = {}) {
  return client.Call(
      [=](Session& session) { return session.Changes(When::At(since), query, block); });
}

Rows Lines(const std::vector<KeyChange>& changes) {
  Rows lines;
  for (const auto& [version, key, value, old, expiry, old_expiry] : changes) {
    lines.push_back(fmt::format("{}={} after {}", key, value ? value->view() : kAbsent,
                                old ? old->view() : kAbsent));
  }
  return lines;
}

// Reads a page at a time, at any node.
class Consumer {
 public:
  explicit Consumer(Timestamp since, size_t limit = 1'000) : since_(since), limit_(limit) {}

  // False once a page is empty or fails. A failure adds its word to the lines.
  bool Next(TestNode& node) {
    const TestClient client = node.Connect();
    const Result<ChangePage> page =
        AskChanges(client, since_, {.limit = limit_, .with_old = true}).get();
    const Rows more = page.ok() ? Lines(page->changes) : Rows{Outcome(page)};
    lines_.insert(lines_.end(), more.begin(), more.end());
    if (page.ok()) since_ = page->ts;
    return page.ok() && !more.empty();
  }
  Rows Finish(TestNode& node) {
    while (Next(node)) {
    }
    return lines_;
  }

  Timestamp since() const { return since_; }
  const Rows& lines() const { return lines_; }

 private:
  Timestamp since_;
  size_t limit_;
  Rows lines_;
};

Rows Expected(TestCluster& cluster, Timestamp since, Timestamp until = Timestamp::Max()) {
  return Lines(cluster.oracle().Changes(since, until));
}

std::vector<FeedCursor> CursorsAt(TestNode& node) {
  return *node.Connect().Call([](Session& session) { return session.Cursors(); }).get();
}

TEST(Feed, FromAHorizonThatIsExactlyADeleteHasEveryLaterChange) {
  TestCluster cluster({.settings = kShortRetention, .node = {.storage = {.runs = 1}}});
  cluster.Put("gone", "1");
  cluster.Put("kept", "2");
  const Timestamp horizon = cluster.Delete("gone");
  ASSERT_EQ(Outcome(cluster.leader().Submit(MoveCursor{"reader", horizon})), "OK");
  cluster.Delete("kept");
  cluster.Put("gone", "3");
  cluster.Delete("gone");
  cluster.RunFor(2s);
  cluster.Cycle(3);
  EXPECT_GT(cluster.times_reached("compaction.delete_dropped"), 0);
  RestartAll(cluster);
  for (TestNode& node : cluster.nodes()) {
    ASSERT_EQ(node.view()->horizon(), horizon);
    EXPECT_EQ(Consumer(horizon).Finish(node),
              (Rows{"kept=(absent) after 2", "gone=3 after (absent)", "gone=(absent) after 3"}));
    EXPECT_EQ(Consumer(horizon - 1us).Finish(node), Rows{"TOOOLD"});
  }
}

TEST(Feed, ResumesAtAnotherNodeBetweenTwoCommitsAMicrosecondApart) {
  TestCluster cluster;
  TestClient writer = cluster.leader().Connect();
  auto first = writer.SubmitAsync(Write(OpKind::kPut, "b", "first"));
  auto second = writer.SubmitAsync(Write(OpKind::kPut, "a", "second"));
  const Timestamp ts = first.get()->ts;
  ASSERT_EQ(second.get()->ts, ts + 1us);
  for (int layer = 0; layer < 2; ++layer, cluster.Cycle()) {
    Consumer consumer(ts - 1us, /*limit=*/1);
    consumer.Next(cluster.follower(0));
    EXPECT_EQ(consumer.since(), ts);
    EXPECT_EQ(consumer.Finish(cluster.follower(1)),
              (Rows{"b=first after (absent)", "a=second after (absent)"}));
  }
}

TEST(Feed, NeverSaysThatItIsCompleteBeforeAChangeHasComeToASlowConsumer) {
  TestCluster cluster({.settings = {.retention = 1h, .checkpoint_interval = 100ms},
                       .node = {.storage = {.runs = 2, .page_bytes = 200, .page_steps = 7}}});
  const Timestamp start = cluster.leader().Now();
  Consumer consumer(start, /*limit=*/3);
  std::vector<std::pair<Timestamp, size_t>> marks;
  std::vector<Pending<Result<Receipt>>> writes;
  TestClient writer = cluster.leader().Connect();
  StallAtRandom(cluster, 20ms);
  for (int round = 0; round < 40; ++round) {
    for (int i = 0; i < 5; ++i) {
      Commit commit = Write(OpKind::kPut, Shipment(round * i % 17), std::to_string(round));
      commit.ops.push_back({i % 2 == 0 ? OpKind::kDel : OpKind::kPut, "flag"});
      writes.push_back(writer.SubmitAsync(commit));
    }
    consumer.Next(cluster.nodes()[round % 3]);
    marks.emplace_back(consumer.since(), consumer.lines().size());
    cluster.RunFor(30ms);
  }
  for (auto& write : writes) ASSERT_EQ(Outcome(write.get()), "OK");
  EXPECT_EQ(consumer.Finish(cluster.follower()), Expected(cluster, start));
  for (const auto& [until, count] : marks) EXPECT_EQ(Expected(cluster, start, until).size(), count);
}

TEST(Feed, HasTheChangesOfRecordsThatItsNodeJumpedOver) {
  TestCluster cluster;
  TestNode& behind = cluster.follower();
  const Timestamp start = cluster.leader().Now();
  cluster.Put("k", "seen");
  Consumer consumer(start);
  consumer.Finish(behind);
  behind.Isolate();
  behind.CutOffFromStore();
  cluster.network().BreakLinks(behind.name());
  cluster.Put("k", "skipped");
  cluster.Delete("k");
  CollectWithoutStragglers(cluster);
  EXPECT_EQ(Consumer(consumer.since()).Finish(behind), Rows{"LAGGING"});
  cluster.store().SetCutOff(behind.name(), false);
  cluster.WaitUntil([&] { return cluster.times_reached("pickup.jumped") > 0; }, "a jump");
  cluster.Heal();
  cluster.CatchUp();
  EXPECT_EQ(consumer.Finish(behind), Expected(cluster, start));
}

TEST(Feed, FindsLargeValuesWhoseBlobsMovedBetweenItsPages) {
  TestCluster cluster({.node = {.storage = {.small_blobs = 1}}});
  const Timestamp start = cluster.leader().Now();
  for (const char fill : {'a', 'b', 'c', 'd'}) cluster.Put("document", Large(fill));
  const std::vector<std::string> blobs = cluster.store().Names("blobs/");
  cluster.Checkpoint();
  cluster.WaitUntil([&] { return cluster.follower().view()->checkpoint->cut_ts() > start; },
                    "a pickup");
  Consumer consumer(start, /*limit=*/1);
  consumer.Next(cluster.follower());
  ASSERT_EQ(cluster.store().Names("blobs/"), blobs);
  for (int round = 0; round < 5; ++round, cluster.RunFor(2s)) cluster.Cycle();
  ASSERT_TRUE(std::ranges::any_of(blobs | std::views::drop(1), [&](const std::string& name) {
    return !cluster.store().Read(name);
  }));
  EXPECT_EQ(consumer.Finish(cluster.follower()), Expected(cluster, start));
}

TEST(Feed, GivesAHugeCommitWholeAndInOrderOfKeys) {
  TestCluster cluster({.node = {.storage = {.page_bytes = 1'000}}});
  const Timestamp start = cluster.leader().Now();
  Commit commit;
  for (int i = kMaxCommitOps; i-- > 0;)
    commit.ops.push_back({OpKind::kPut, Shipment(i), Bytes::Copy("v")});
  const Timestamp ts = cluster.leader().Submit(commit)->ts;
  cluster.Put("later", "v");
  for (int layer = 0; layer < 2; ++layer, cluster.Cycle()) {
    Consumer consumer(start, /*limit=*/1);
    consumer.Next(cluster.follower());
    EXPECT_EQ(consumer.lines(), Expected(cluster, start, ts));
    EXPECT_EQ(consumer.Finish(cluster.follower()), Expected(cluster, start));
  }
}

TEST(Feed, ShowsTheEndOfAnExpiredKeyAsADeleteOfItsLastValue) {
  TestCluster cluster({.settings = kShortRetention});
  Commit commit;
  AddOp(commit, {OpKind::kPut, "session", Bytes::Copy("open")},
        Expiry{.kind = Expiry::Kind::kAfter, .time = 5s});
  const Timestamp ts = cluster.leader().Submit(commit)->ts;
  const TestClient client = cluster.follower().Connect();
  auto page = AskChanges(client, ts, {.with_old = true}, 1h);
  cluster.MoveHorizonPast(ts);
  const std::vector<KeyChange> changes = page.get()->changes;
  EXPECT_EQ(Lines(changes), Rows{"session=(absent) after open"});
  EXPECT_GE(changes.at(0).version, ts + 5s);
}

TEST(Feed, BlocksWithNoViewUntilOneOfItsKeysChanges) {
  TestCluster cluster({.settings = kShortRetention});
  TestNode& node = cluster.follower();
  const TestClient client = node.Connect();
  auto page = AskChanges(client, cluster.Put("mine", "old"), {.range = {.prefix = "mine"}}, 1h);
  cluster.RunFor(100ms);
  const std::weak_ptr<const Generation> generation = node.view()->generations.back();
  cluster.MoveHorizonPast(cluster.Put("other", "v"));
  EXPECT_TRUE(generation.expired());
  EXPECT_FALSE(page.ready());
  cluster.Put("mine", "new");
  cluster.RunFor(20ms);
  ASSERT_TRUE(page.ready());
  EXPECT_EQ(Lines(page.get()->changes), Rows{"mine=new after (absent)"});
}

TEST(Feed, ANodeThatIsCutOffGivesWhatItHasButNeverSaysThatThereIsNoMore) {
  TestCluster cluster;
  TestNode& node = cluster.follower();
  const Timestamp ts = cluster.Put("k", "1");
  cluster.CatchUp();
  const TestClient client = node.Connect();
  auto blocked = AskChanges(client, ts, {}, 1h);
  node.Isolate();
  node.CutOffFromStore();
  cluster.Put("k", "2");
  EXPECT_EQ(Outcome(blocked.get()), "LAGGING");
  EXPECT_EQ(Consumer(ts - 1us).Finish(node), (Rows{"k=1 after (absent)", "LAGGING"}));
}

TEST(Feed, AnEmptyPageCoversEveryAcknowledgedWrite) {
  TestCluster cluster;
  TestNode& node = cluster.follower();
  const Timestamp start = node.Now();
  cluster.Block(cluster.leader(), node);
  node.CutOffFromStore();
  cluster.Put("k", "v");
  const TestClient client = node.Connect();
  auto page = AskChanges(client, start);
  cluster.RunFor(100ms);
  cluster.Heal();
  EXPECT_EQ(Lines(page.get()->changes), Rows{"k=v after (absent)"});
}

TEST(Cursors, HoldTheHorizonThroughFailoverAndRestartsUntilTheyAreTooFarBehind) {
  Settings settings = kShortRetention;
  settings.cursor_retention = 2min;
  TestCluster cluster({.settings = settings});
  const Timestamp place = cluster.Put("k", "1");
  ASSERT_EQ(Outcome(cluster.follower().Submit(MoveCursor{"reader", place})), "OK");
  cluster.Put("k", "2");
  cluster.leader().Kill();
  CollectWithoutStragglers(cluster);
  RestartAll(cluster);
  EXPECT_EQ(Consumer(CursorsAt(cluster.follower()).at(0).ts).Finish(cluster.follower()),
            Rows{"k=2 after 1"});

  cluster.RunFor(2min);
  const Timestamp recent = cluster.Put("k", "3");
  cluster.MoveHorizonPast(recent);
  EXPECT_EQ(CursorsAt(cluster.follower()).at(0).ts, place);
  EXPECT_EQ(Consumer(place).Finish(cluster.follower()), Rows{"TOOOLD"});
  EXPECT_EQ(Outcome(cluster.leader().Submit(MoveCursor{"reader", recent})), "TOOOLD");
}

TEST(Cursors, LetTheHorizonGoAsTheyMoveAndWhenTheyAreRemoved) {
  TestCluster cluster({.settings = kShortRetention});
  const Timestamp first = cluster.Put("k", "1");
  const Timestamp second = cluster.Put("k", "2");
  for (const Timestamp place : {first, second}) {
    ASSERT_EQ(Outcome(cluster.leader().Submit(MoveCursor{"reader", place})), "OK");
    cluster.RunFor(2s);
    cluster.Cycle();
    EXPECT_EQ(cluster.follower().view()->horizon(), place);
  }
  ASSERT_EQ(Outcome(cluster.leader().Submit(MoveCursor{"reader"})), "OK");
  cluster.MoveHorizonPast(second);
  EXPECT_TRUE(CursorsAt(cluster.follower()).empty());
}

}  // namespace
}  // namespace varve::sim
