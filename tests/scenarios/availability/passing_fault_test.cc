// A node whose trial of the store ends in kInvalid exits with 2, and is not started again.
#include <gtest/gtest.h>

#include "sim/world/sandbox.h"
#include "store/open_store.h"

namespace varve::sim {
namespace {

TEST(PassingFault, IsNotTakenForAnUnsafeStoreIfTwoCreatesWin) {
  Sandbox box;
  const TrialOptions at_restart{.passed_before = true};
  box.objects().conditions() = {.may_misplace = true, .replace_rate = 1};
  TaskScope scope;
  auto trial = Start(scope, TryOutStore(box.store(), at_restart));
  box.RunFor(100ms);
  box.objects().conditions().replace_rate = 0;
  const bool condemned = box.Run(std::move(trial)).Is(ErrorCode::kInvalid);
  ASSERT_TRUE(box.Run(TryOutStore(box.store(), at_restart)).ok());
  EXPECT_FALSE(condemned);
}

TEST(PassingFault, IsToldFromAStoreThatAlwaysMisjudgesAFewCreates) {
  Sandbox box;
  box.objects().conditions() = {.may_misplace = true, .replace_rate = 0.1};
  EXPECT_TRUE(box.Run(TryOutStore(box.store(), {.passed_before = true})).Is(ErrorCode::kInvalid));
}

}  // namespace
}  // namespace varve::sim
