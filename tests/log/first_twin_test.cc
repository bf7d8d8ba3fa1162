#include <gmock/gmock.h>

#include "log/collect.h"
#include "log/twin.h"
#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

// A paused sweep deletes by name, perhaps in a store that has since replaced its own.
TEST(FirstTwin, IsNotCollectedSinceEveryStoreHasItsName) {
  constexpr Epoch kOwn{1, 10};
  const std::string first = TwinName(RecordName({Epoch{}, {1}}));
  Sandbox box;
  for (const std::string& name : {first, TwinName(RecordName({kOwn, {2}}))}) {
    box.objects().Write(name, Bytes::Copy("twin"));
  }
  LogMark mark;
  ASSERT_TRUE(box.Run(CollectLog(box.store(), ClusterId{7}, kOwn, {2}, mark)).ok());
  EXPECT_THAT(box.objects().Names("log/"), testing::ElementsAre(first));
}

}  // namespace
}  // namespace varve::sim
