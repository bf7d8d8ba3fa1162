#include <gtest/gtest.h>

#include "sequencer/retention.h"

namespace varve {
namespace {

constexpr ClusterTime kNow{Timestamp{1'000'000}};

TEST(Cursors, WaitForFormat4) {
  ClusterState state{.format = 3};
  EXPECT_TRUE(Apply(MoveCursor{"c", kNow.ts}, kNow, state).Is(ErrorCode::kInvalid));
  EXPECT_TRUE(state.cursors.empty());
}

TEST(Cursors, AreLimitedInNumberButThoseThatExistStillMove) {
  ClusterState state;
  for (size_t i = 0; i < kMaxCursors; ++i) {
    ASSERT_TRUE(Apply(MoveCursor{std::to_string(i), kNow.ts}, kNow, state).ok());
  }
  EXPECT_TRUE(Apply(MoveCursor{"another", kNow.ts}, kNow, state).Is(ErrorCode::kInvalid));
  EXPECT_TRUE(Apply(MoveCursor{"0", Timestamp{5}}, kNow, state).ok());
  EXPECT_EQ(state.cursors.front().ts, Timestamp{5});
  EXPECT_EQ(state.cursors.size(), kMaxCursors);
}

}  // namespace
}  // namespace varve
