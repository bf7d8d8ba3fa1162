// Increments among the other ops of a commit.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

Op Add(std::string key, int64_t delta) {
  return {.kind = OpKind::kIncrement, .key = std::move(key), .delta = delta};
}

class Increments : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.Put("doomed", "v");
    cluster_.Put("full", std::to_string(INT64_MAX));
    cluster_.Put("large", Large('7'));
    cluster_.Cycle();
  }

  TestCluster cluster_;
};

TEST_F(Increments, OneThatFailsRefusesTheWholeCommit) {
  for (const char* key : {"full", "large", "doomed"}) {
    EXPECT_EQ(Outcome(cluster_.follower().Submit(Commit{{Add("count", 1), Add(key, 1)}})), "ERR");
  }
  EXPECT_EQ(cluster_.follower().Get("count"), kAbsent);
}

TEST_F(Increments, InATransactionThoseThatFailAreLeftOutAndTheOthersTellTheirSums) {
  Commit commit{{Add("count", -3), {OpKind::kDel, "doomed"}, Add("large", 1), Add("full", 1)}};
  for (const int place : {0, 2, 3}) LetFailAlone(commit.ops[place], 4 + place);
  const auto sums = std::make_shared<WrittenNumbers>();
  // NOLINTNEXTLINE(*-avoid-capturing-lambda-coroutines): a call outlives its task.
  const auto submit = [&](Session& session) -> Task<Result<Receipt>> {
    co_return co_await session.Submit(commit, Instant::max(), nullptr, sums);
  };
  const Receipt receipt = *cluster_.follower().Connect().Call(submit).get();
  EXPECT_EQ(receipt.number, 1 + (1 << 7));
  EXPECT_EQ(*sums, (WrittenNumbers{{"count", -3}}));
  cluster_.oracle().Apply(receipt.ts, commit);
  cluster_.ExpectMatchesOracle();
}

}  // namespace
}  // namespace varve::sim
