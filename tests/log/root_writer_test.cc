// Which roots are settled, and so allow deletes (L10).
#include "log/root_writer.h"

#include <gmock/gmock.h>

#include "log/record.h"
#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

using testing::ElementsAre;

constexpr ClusterId kCluster{7};

class RootWriterTest : public testing::Test {
 protected:
  RootWriterTest() { EXPECT_TRUE(box_.Run(roots_.Publish({.settled = true})).ok()); }

  // Runs until it ends or a trap holds it.
  Future<Result<Root>> Publish(int64_t checkpoint) {
    Manifest manifest;
    manifest.ref.id = {checkpoint};
    Future<Result<Root>> published = Start(tasks_, writer_.Publish(manifest, {}));
    box_.RunFor(1min);
    return published;
  }

  // The checkpoint of each root in the store, and a question mark if the root is not settled.
  std::vector<std::string> Stored() {
    std::vector<std::string> stored;
    for (const std::string& name : objects_.Names(kRootPrefix)) {
      const Root root = *UnsealRoot(kCluster, name, *objects_.Read(name));
      stored.push_back(fmt::format("{}{}", root.checkpoint.id.value, root.settled ? "" : "?"));
    }
    return stored;
  }

  Sandbox box_;
  SimStore& objects_ = box_.objects();
  Roots roots_{box_.store(), kCluster};
  RootWriter writer_{box_.store(), kCluster, roots_, {.epoch = {1, 10}}};
  TaskScope tasks_;
};

TEST_F(RootWriterTest, WritesOnlyItsFirstRootTwice) {
  for (const int64_t checkpoint : {1, 2}) EXPECT_TRUE(Publish(checkpoint).Take()->settled);
  EXPECT_THAT(Stored(), ElementsAre("0", "1?", "1", "2"));
}

TEST_F(RootWriterTest, SettlesNoRootThatItsOwnFailedCreateMayYetReplace) {
  ASSERT_TRUE(Publish(1).Take().ok());
  {
    const SimStore::Trap failing(objects_, {StoreOp::kCreate, "roots/"}, Fate::kFail);
    ASSERT_FALSE(Publish(2).Take().ok());
  }
  ASSERT_TRUE(Publish(3).Take().ok());
  EXPECT_THAT(Stored(), ElementsAre("0", "1?", "1", "3?", "3"));
}

TEST_F(RootWriterTest, BeginsNoRootBehindAClosedGate) {
  SimStore::Trap first(objects_, {StoreOp::kCreate, "roots/"}, Fate::kHold);
  Future<Result<Root>> published = Publish(1);
  objects_.Write(ClaimName(kCluster, 2), {});
  first.Release();
  EXPECT_TRUE(box_.Run(std::move(published)).Is(ErrorCode::kExists));
  EXPECT_THAT(Stored(), ElementsAre("0", "1?"));
}

TEST_F(RootWriterTest, LeavesNoGapWhereAPowerCutTookTheRootThatItFound) {
  Roots earlier(box_.store(), kCluster);
  ASSERT_TRUE(box_.Run(earlier.Create({.number = 2, .checkpoint = {{1}}, .settled = true})).ok());
  SimStore::Trap knock(objects_, {StoreOp::kCreate, "epochs/"}, Fate::kHold);
  Future<Result<Root>> published = Publish(2);
  objects_.Remove(RootName(2));
  knock.Release();
  EXPECT_EQ(box_.Run(std::move(published))->number, 4);
  EXPECT_THAT(Stored(), ElementsAre("0", "1", "2?", "2"));
}

}  // namespace
}  // namespace varve::sim
