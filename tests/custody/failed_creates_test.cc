#include "custody/failed_creates.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

const Error kRefused{ErrorCode::kUnavailable, "refused"};

constexpr Instant kFirst = Instant() + 1h;
constexpr Instant kLater = kFirst + 1min;

TEST(FailedCreates, OneFailureIsNotReported) {
  FailedCreates creates;
  creates.Note("tables/a", 100, kFirst, kLater, kRefused);
  creates.Note("tables/b", 100, kFirst, kLater, kRefused);  // It was under way beside the first.
  EXPECT_EQ(creates.refused(), "");
  creates.Note("tables/a", 100, kLater, kLater, kOk);
  EXPECT_EQ(creates.refused(), "");
}

TEST(FailedCreates, OnlyASuccessAsLargeEndsARefusal) {
  FailedCreates creates;
  creates.Note("blobs/a", 100, kFirst, kFirst, kRefused);
  creates.Note("blobs/a", 100, kLater, kLater, kRefused);
  creates.Note("blobs/b", 99, kLater, kLater, kOk);
  creates.Note("tables/c", 100, kLater, kLater, kOk);
  EXPECT_EQ(creates.refused(), "blobs/");
  creates.Note("blobs/d", 100, kLater, kLater, kOk);
  EXPECT_EQ(creates.refused(), "");
}

TEST(FailedCreates, FailuresWithSuchASuccessBetweenThemDoNotAddUp) {
  FailedCreates creates;
  creates.Note("blobs/a", 100, kFirst, kFirst, kRefused);
  creates.Note("blobs/b", 10, kLater, kLater, kOk);
  creates.Note("blobs/c", 10, kLater, kLater, kRefused);
  EXPECT_EQ(creates.refused(), "");
}

TEST(FailedCreates, AFullStoreAndATakenNameAreNoRefusals) {
  FailedCreates creates;
  for (const ErrorCode code : {ErrorCode::kFull, ErrorCode::kExists}) {
    creates.Note("roots/a", 100, kFirst, kFirst, Error{code, "no"});
    creates.Note("roots/a", 100, kLater, kLater, Error{code, "no"});
    EXPECT_EQ(creates.refused(), "");
  }
}

}  // namespace
}  // namespace varve
