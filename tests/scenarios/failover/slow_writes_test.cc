// A store may write slowly and read quickly, so that a look says nothing of a campaign's length.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// How many numbers are claimed before a killed leader has a successor that writes, if each write
// under this prefix takes half a second.
int64_t ClaimsIfWritesAreSlow(const std::string& prefix) {
  TestCluster cluster({.nodes = 16, .node = {.trust_clock = false}, .like_minio = true});
  cluster.RunFor(3s);  // Until each node knows of all the others.
  TestNode& old = cluster.leader();
  const TestNode& follower = cluster.follower();
  const int64_t epoch = EpochOf(old);
  old.Kill();
  for (int writes = 0; writes < 60 && EpochOf(follower) == epoch; ++writes) {
    const SimStore::Trap held(cluster.store(), {StoreOp::kCreate, prefix}, Fate::kHold);
    cluster.RunFor(500ms);
  }
  return EpochOf(cluster.leader()) - epoch;
}

TEST(SlowWrites, LetTheFirstCandidateWin) { EXPECT_EQ(ClaimsIfWritesAreSlow(""), 1); }

TEST(SlowWrites, ThatNoKnockShowsCostAFewCampaigns) {
  EXPECT_LE(ClaimsIfWritesAreSlow("latches/"), 4);
}

}  // namespace
}  // namespace varve::sim
