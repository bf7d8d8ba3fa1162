// Stores that release 0.1.0 restored. It did not record which history they had lost.
#include "catalog/identity.h"
#include "catalog/roots.h"
#include "layers/checkpoint.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// The backup is a minute older than the restore, which is a minute old, and no node has run yet.
class OldRestore : public testing::Test {
 protected:
  void SetUp() override {
    Await(Rewrite());
    cluster_.RunFor(1min);
  }

  void Await(Task<Status> task) {
    TaskScope scope;
    ASSERT_TRUE(Pending(cluster_, Start(scope, std::move(task))).get().ok());
  }

  // Replaces what `init` wrote with what that release's `restore` did.
  Task<Status> Rewrite() {
    CO_ASSIGN_OR_RETURN(const Root root, co_await LoadRoot(*store_, cluster_.cluster_id(), 1));
    std::vector<std::string> names = {RootName(1), ManifestName(root.checkpoint)};
    CO_RETURN_IF_ERROR(co_await store_->Delete(std::move(names)));
    co_return co_await WriteFirstRoot(*store_, cluster_.cluster_id(), {.retention = 1h}, restore_,
                                      backup_, {});
  }

  TestCluster cluster_{{.nodes = 0}};
  const std::unique_ptr<Store> store_ = cluster_.store().Connect(cluster_.outside());
  const Timestamp restore_ = cluster_.outside().WallTime();
  const Timestamp backup_ = restore_ - 1min;
};

TEST_F(OldRestore, RefusesTheTimeFromItsBackupToItsFirstLeader) {
  cluster_.AddNode();
  cluster_.AddNode();
  const Timestamp first = cluster_.Put("k", "first");
  for (int round = 0; round < 2; ++round) {
    cluster_.CatchUp();
    for (TestNode& node : cluster_.nodes()) {
      EXPECT_EQ(node.Get("k", backup_), kAbsent);
      for (const Timestamp lost : {backup_ + 1us, restore_, restore_ + 59s}) {
        EXPECT_EQ(node.Get("k", lost), "TOOOLD");
      }
      EXPECT_EQ(node.Get("k", first), "first");
    }
    cluster_.leader().Restart();
  }
}

TEST_F(OldRestore, RefusesTheTimeBeforeItsRestoreWithNoLeader) {
  EXPECT_EQ(cluster_.AddNode({.may_lead = false}).Get("k", backup_ + 1us), "TOOOLD");
}

}  // namespace
}  // namespace varve::sim
