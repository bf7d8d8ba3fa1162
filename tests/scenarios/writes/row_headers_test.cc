// Rows that carry a header beside their value.
#include "layers/snapshot.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::ElementsAre;

Commit WithHeader(Commit commit, const std::string& header) {
  commit.row_headers.assign(commit.ops.size(), header);
  return commit;
}

class RowHeaders : public testing::Test {
 protected:
  template <typename Read>
  auto AtNewest(Read read) {
    cluster_.CatchUp();
    TestNode& node = cluster_.follower();
    const ViewPtr view = node.view();
    const Snapshot snapshot = *Snapshot::At(view, view->applied_ts());
    return *node.Connect().Call([&](Session&) { return read(snapshot); }).get();
  }

  std::string HeaderOf(const std::string& key) {
    const auto row = AtNewest([&](const Snapshot& at) { return at.Find(Space::kRows, key); });
    return std::string(row.value().view().header());
  }

  void ExpectValue(const std::string& key, const std::string& value) {
    EXPECT_EQ(cluster_.follower().Get(key), value);
    const Entry part =
        AtNewest([&](const Snapshot& at) { return at.Get(key, {.offset = 1, .size = 2}); });
    EXPECT_EQ(part.value.view(), value.substr(1, 2));
    EXPECT_EQ(part.value_size, value.size());
    const auto history = AtNewest([&](const Snapshot& at) { return at.History(key, 1); });
    EXPECT_EQ(history.at(0).value.value().view(), value);
  }

  TestCluster cluster_{{.settings = kShortRetention}};
  const std::string header_ = std::string(kMaxRowHeaderBytes, 'h');
};

TEST_F(RowHeaders, StayWithTheirRowsAndOutOfTheirValues) {
  const Commit commit{.ops = {{OpKind::kPut, "large", Bytes(Large('l'))},
                              {OpKind::kPut, "plain", Bytes("none")},
                              {OpKind::kPut, "small", Bytes("value")}},
                      .row_headers = {"first", "", header_}};
  ASSERT_EQ(Outcome(cluster_.follower().Submit(commit)), "OK");
  for (int checkpoints = 0; checkpoints < 2; ++checkpoints) {
    ExpectValue("large", Large('l'));
    ExpectValue("small", "value");
    EXPECT_THAT(cluster_.follower().Scan(),
                ElementsAre("large=" + Large('l'), "plain=none", "small=value"));
    EXPECT_THAT((std::array{HeaderOf("large"), HeaderOf("plain"), HeaderOf("small")}),
                ElementsAre("first", "", header_));
    cluster_.Cycle();
    RestartAll(cluster_);
  }
}

TEST_F(RowHeaders, StayWhenAValueMovesToAnotherBlob) {
  Commit commit;
  for (const std::string key : {"a", "b", "c", "kept"}) {
    commit.ops.push_back({OpKind::kPut, key, Bytes(Large(key[0], kMiB))});
  }
  ASSERT_EQ(Outcome(cluster_.leader().Submit(WithHeader(commit, header_))), "OK");
  const std::string blob = cluster_.store().Names("blobs/").at(0);
  for (const std::string key : {"a", "b", "c"}) cluster_.MoveHorizonPast(cluster_.Delete(key));
  CollectWithoutStragglers(cluster_);
  CollectWithoutStragglers(cluster_);
  ASSERT_FALSE(cluster_.store().Read(blob));
  RestartAll(cluster_);
  ExpectValue("kept", Large('k', kMiB));
  EXPECT_EQ(HeaderOf("kept"), header_);
}

TEST_F(RowHeaders, AreNoPartOfANumber) {
  TestNode& node = cluster_.follower();
  ASSERT_EQ(Outcome(node.Submit(WithHeader(Write(OpKind::kPut, "k", "5"), "7"))), "OK");
  EXPECT_EQ(node.Submit(WithHeader(Increment("k"), "8"))->number, 6);
  EXPECT_EQ(HeaderOf("k"), "8");
  EXPECT_EQ(node.Submit(Increment("k"))->number, 7);
  EXPECT_EQ(HeaderOf("k"), "");
}

TEST_F(RowHeaders, TellAWriteFromAnotherWithItsToken) {
  TestNode& node = cluster_.follower();
  const Commit plain = Increment("k", "token");
  const Timestamp ts = node.Submit(WithHeader(plain, "one"))->ts;
  EXPECT_EQ(node.Submit(WithHeader(plain, "one"))->ts, ts);
  EXPECT_EQ(Outcome(node.Submit(WithHeader(plain, "two"))), "ERR");
  EXPECT_EQ(Outcome(node.Submit(plain)), "ERR");
}

TEST_F(RowHeaders, AreRefusedIfTooLongOrNotOneForEachOp) {
  Commit commit = WithHeader(Write(OpKind::kPut, "k", "v"), header_ + "x");
  EXPECT_TRUE(Validate(commit).Is(ErrorCode::kInvalid));
  commit.row_headers = {"one", "two"};
  EXPECT_TRUE(Validate(commit).Is(ErrorCode::kInvalid));
}

}  // namespace
}  // namespace varve::sim
