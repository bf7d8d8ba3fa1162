// A node's requests share a narrow link to the store.
#include <cstring>
#include <span>

#include <gtest/gtest-spi.h>

#include "sim/world/random.h"
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

using testing::Each;
using testing::Gt;

struct LoadedCluster {
  explicit LoadedCluster(uint64_t seed = 1) : cluster_({.seed = seed}) {}

  // Rows of 3 KB that do not compress.
  Commit Noise(int rows) {
    Commit commit;
    for (int i = 0; i < rows; ++i) {
      std::string value(3000, '\0');
      for (size_t at = 0; at < value.size(); at += sizeof(uint64_t)) {
        const uint64_t word = random_.Below(UINT64_MAX);
        std::memcpy(&value[at], &word, sizeof(word));
      }
      commit.ops.push_back(Write(OpKind::kPut, Shipment(rows_++), value).ops.front());
    }
    return commit;
  }

  struct Loaded {
    int64_t committed = 0;
    Duration took{};
  };

  // Sends a pipeline of commits to the leader, and reads at every node meanwhile.
  Loaded Load(int commits, int rows_each = 1) {
    TestClient client = leader_.Connect();
    std::vector<Pending<Result<Receipt>>> answers;
    answers.reserve(commits);
    for (int i = 0; i < commits; ++i) answers.push_back(client.SubmitAsync(Noise(rows_each)));
    std::vector<Pending<std::string>> reads;
    Loaded loaded;
    for (; !answers.back().ready(); loaded.took += 50ms) {
      for (TestNode& node : cluster_.nodes()) reads.push_back(node.GetAsync("absent"));
      cluster_.RunFor(50ms);
    }
    for (auto& answer : answers) loaded.committed += answer.get().ok() ? 1 : 0;
    for (auto& read : reads) failed_reads_ += read.get() == kAbsent ? 0 : 1;
    return loaded;
  }

  void NarrowAll(uint64_t bytes_per_second) {
    for (TestNode& node : cluster_.nodes()) cluster_.store().Narrow(node.name(), bytes_per_second);
  }

  // Floods a link of 20 Mbit/s, which must cost no read and raise no doubt of the leader. Gives the
  // rows that each round of 2,000 committed.
  std::vector<int64_t> Flood(int rounds) {
    const int64_t epoch = EpochOf(leader_);
    const SimStore::Trap doubts(cluster_.store(), {StoreOp::kCreate, "epochs/"}, Fate::kNormal);
    NarrowAll(2'500'000);
    std::vector<int64_t> committed(rounds);
    for (int64_t& rows : committed) rows = Load(2000).committed;
    for (int round = 0; round < 2; ++round) EXPECT_GE(Load(20, 100).committed, 8);
    EXPECT_EQ(failed_reads_, 0);
    EXPECT_EQ(EpochOf(leader_), epoch);
    EXPECT_THAT(doubts.caught(), testing::IsEmpty());
    return committed;
  }

  TestCluster cluster_;
  TestNode& leader_ = cluster_.leader();
  Random random_{1};
  int rows_ = 0;
  int failed_reads_ = 0;
};

class NarrowStore : public testing::Test, protected LoadedCluster {};

// The link needs 30 s for this log. A poll that is given up would add 14 s.
TEST_F(NarrowStore, IsReplayedAtTheSpeedOfTheLink) {
  TestNode& heir = cluster_.follower(0);
  cluster_.follower(1).Kill();
  heir.Kill();
  for (int i = 0; i < 70; ++i) ASSERT_TRUE(leader_.Submit(Noise(100)).ok());
  cluster_.RunFor(1s);
  leader_.Kill();
  NarrowAll(700'000);
  const WorldTime began = cluster_.world().now();
  heir.Restart();
  cluster_.WaitUntil([&] { return heir.view()->leading; }, "the end of the replay");
  heir.Put("after", "the replay");
  EXPECT_LT(cluster_.world().now(), began + 35s);
  EXPECT_EQ(heir.Get(Shipment(rows_ - 1)).size(), 3000);
}

// The reserve takes half of the link, which leaves about 1,200 rows in a write's 2.9 s.
TEST_F(NarrowStore, CarriesWhatItCanAndKeepsTheLease) {
  // A new cluster's first reserve would take more. With it whole, the first round has the link to
  // itself, and three more follow.
  cluster_.RunFor(1s);
  EXPECT_THAT(Flood(4), Each(Gt(800)));
}

// The seed decides how much of the first reserve is in place when the link narrows.
TEST(NarrowFromTheStart, OpenBugCarriesTooLittleAtFirstButKeepsTheLease) {
  std::vector<int64_t> first_rounds;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const std::vector<int64_t> rounds = LoadedCluster(seed).Flood(3);
    first_rounds.push_back(rounds.front());
    EXPECT_THAT(std::span(rounds).subspan(1), Each(Gt(800))) << seed;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(first_rounds, Each(Gt(800))), "first_rounds");
}

// The smallest window would need 14 s for each round.
TEST_F(NarrowStore, IsNotSuspectedOfAStoreThatMovesAwayUnderLoad) {
  Load(1500);
  SetStoreLatency(cluster_, 400ms);
  for (int round = 0; round < 3; ++round) EXPECT_EQ(Load(1500).committed, 1500);
  // The last record is followed by a look at the gate.
  EXPECT_LT(Load(1500).took, 1500ms + 400ms);
  EXPECT_EQ(failed_reads_, 0);
}

// A round and its share of the reserve need 1.8 s of the link. But the reserve goes up in pieces
// that take longer than a write may wait, and crowd out the records that renew the lease.
TEST_F(NarrowStore, OpenBugHoldsWritesForOnePieceOfTheReserve) {
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(leader_.Submit(Noise(100)).ok());
  cluster_.RunFor(1s);
  NarrowAll(1'000'000);
  int64_t committed = 0;
  for (int round = 0; round < 60; ++round) committed += Load(10, 30).committed;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(committed, 600), "committed");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_reads_, 0), "failed_reads_");
}

// The link is narrow from the start, and the load goes on until a checkpoint crowds it.
TEST_F(NarrowStore, OpenBugMovesTheLeadAt8Megabits) {
  const int64_t epoch = EpochOf(leader_);
  cluster_.Set("checkpoint-interval", 10s);
  NarrowAll(1'000'000);
  for (int round = 0; round < 1000 && EpochOf(leader_) == epoch; ++round) Load(10, 30);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(EpochOf(leader_), epoch), "epoch");
}

// The simulated link has no queue and loses no packets, so it takes checkpoints to crowd it.
TEST_F(NarrowStore, OpenBugMovesTheLeadAt20Megabits) {
  const int64_t epoch = EpochOf(leader_);
  cluster_.Set("checkpoint-interval", 10s);
  NarrowAll(2'500'000);
  for (int round = 0; round < 400 && EpochOf(leader_) == epoch; ++round) Load(60, 30);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(EpochOf(leader_), epoch), "epoch");
}

}  // namespace
}  // namespace varve::sim
