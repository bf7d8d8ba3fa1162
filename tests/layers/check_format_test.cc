#include "layers/check_format.h"

#include <gmock/gmock.h>

namespace varve {
namespace {

TEST(Format, NewFeaturesWaitForTheUpgrade) {
  const Status refused = RequireFormat4(3, "MAXTS");
  ASSERT_TRUE(refused.Is(ErrorCode::kInvalid));
  EXPECT_THAT(refused.error().message, testing::ContainsRegex("^MAXTS .* UPGRADE 4$"));
  EXPECT_TRUE(RequireFormat4(4, "MAXTS").ok());
}

}  // namespace
}  // namespace varve
