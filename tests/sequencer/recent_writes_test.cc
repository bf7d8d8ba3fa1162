#include "sequencer/recent_writes.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

Mutation Put(std::string_view key, std::string_view value, Space space = Space::kRows) {
  return {space, key, RowKind::kInline, value};
}

std::string_view InFlight(const RecentWrites& recent, std::string_view key,
                          Space space = Space::kRows) {
  const std::optional<RowView> row = recent.Find(space, key, {}).in_flight;
  return row ? row->payload : "none";
}

TEST(RecentWrites, KeysThatShareABucketEachGiveTheirNewestRowUntilItIsForgotten) {
  RecentWrites recent({10}, 1);
  recent.Add(Put("a", "first"), {11});
  recent.Add(Put("b", "other"), {12});
  recent.Add(Put("a", "second"), {13});
  recent.Add(Put("a", "token", Space::kTokens), {13});
  EXPECT_EQ(InFlight(recent, "a"), "second");
  EXPECT_EQ(InFlight(recent, "b"), "other");
  EXPECT_EQ(InFlight(recent, "a", Space::kTokens), "token");
  recent.Forget(2);
  EXPECT_EQ(InFlight(recent, "a"), "second");
  EXPECT_EQ(InFlight(recent, "b"), "none");
  recent.Forget(2);
  EXPECT_EQ(InFlight(recent, "a"), "none");
}

TEST(RecentWrites, VouchesForAKeyOnlySinceItsLastWriteAndSinceTheStart) {
  RecentWrites recent({10}, 1024);
  recent.Add(Put("a", "1"), {20});
  recent.Forget(1);
  EXPECT_TRUE(recent.Find(Space::kRows, "a", {19}).may_have_changed);
  EXPECT_FALSE(recent.Find(Space::kRows, "a", {20}).may_have_changed);
  EXPECT_TRUE(recent.Find(Space::kRows, "b", {9}).may_have_changed);
  EXPECT_FALSE(recent.Find(Space::kRows, "b", {10}).may_have_changed);
}

}  // namespace
}  // namespace varve
