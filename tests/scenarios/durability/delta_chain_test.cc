// Checkpoints that are stored as chains of deltas (C3).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class LongChain : public testing::Test {
 protected:
  LongChain() {
    for (int i = 0; i < 300; ++i) cluster.Put(Shipment(i), Large('v'));
    Write(5);
  }

  void Write(int checkpoints) {
    for (int i = 0; i < checkpoints; ++i) {
      cluster.Put(Shipment(i), Large(static_cast<char>('a' + i)));
      cluster.Cycle();
    }
  }

  Manifest Newest() { return cluster.leader().view()->checkpoint->manifest(); }

  TestCluster cluster{{.node = {.storage = {.manifest_bytes = 100}}}};
};

TEST_F(LongChain, OutlastsItsManifestsAndIsCollectedAfterAChangeOfLeader) {
  const Manifest old = Newest();
  ASSERT_GE(old.ref.id - old.chain->first, 5);
  const CheckpointRef first{old.chain->first, old.ref.nonce};
  WaitUntilCollected(cluster, ManifestName(first));
  RestartAll(cluster);
  cluster.ExpectMatchesOracle();

  Write(1);
  WaitUntilCollected(cluster, DeltaName(first));
  WaitUntilCollected(cluster, DeltaName(old.ref));
  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
}

TEST_F(LongChain, WithADamagedLastDeltaIsReplacedAtTheNextCheckpoint) {
  const Manifest old = Newest();
  cluster.store().FlipBit(DeltaName(old.ref), 20);
  Write(1);
  EXPECT_GT(Newest().chain->first, old.ref.id);
  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
}

TEST_F(LongChain, WithAnyEarlierDeltaDamagedIsReplacedOnceAllHaveBeenReadBack) {
  for (int damaged = 0; damaged < 4; ++damaged) {
    const Manifest old = Newest();
    ASSERT_LT(old.chain->first + damaged, old.ref.id);
    cluster.store().FlipBit(DeltaName({old.chain->first + damaged, old.ref.nonce}), 20);
    cluster.RunFor((old.ref.id - old.chain->first + 3) * 1s);
    Write(1);
    EXPECT_GT(Newest().chain->first, old.ref.id);
    Write(5);
  }
  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
}

}  // namespace
}  // namespace varve::sim
