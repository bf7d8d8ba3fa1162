#include "admin/revert/touched_keys.h"

#include <gmock/gmock.h>

namespace varve {
namespace {

using client::Change;
using Value = std::optional<std::string_view>;

constexpr Timestamp kUntil{100};
constexpr Timestamp kNow{200};

Change Write(int64_t version, int64_t expiry = 0, int64_t old_expiry = 0) {
  return {"k", "", {version}, "", {expiry}, {old_expiry}};
}

Change Insert(int64_t version) { return {"k", "", {version}}; }

Change Delete(int64_t version, int64_t old_expiry = 0) {
  return {"k", std::nullopt, {version}, "", {}, {old_expiry}};
}

// Unset if the revert has nothing to do with the key.
std::optional<Remedy> Judge(std::initializer_list<Change> changes, Value old, Value now) {
  TouchedKeys keys(kUntil);
  for (const Change& change : changes) keys.Add(change);
  const auto sorted = keys.Sorted();
  if (sorted.empty()) return std::nullopt;
  return keys.Judge(sorted.front()->second, old, now, kNow);
}

TEST(TouchedKeys, UndoWritesUpToTheEndOfTheSpan) {
  EXPECT_EQ(Judge({Write(100)}, "good", "bad"), Remedy::kPut);
  EXPECT_EQ(Judge({Write(50), Delete(60)}, "", std::nullopt), Remedy::kPut);
  EXPECT_EQ(Judge({Insert(50)}, std::nullopt, ""), Remedy::kDelete);
  EXPECT_EQ(Judge({Write(101)}, "good", "later"), std::nullopt);
}

TEST(TouchedKeys, LeaveAKeyThatWasWrittenAgainEvenToTheSameValue) {
  EXPECT_EQ(Judge({Write(50), Write(101)}, "good", "bad"), Remedy::kLeave);
  EXPECT_EQ(Judge({Write(50), Delete(101)}, "good", std::nullopt), Remedy::kLeave);
  EXPECT_EQ(Judge({Delete(50), Insert(150), Delete(160)}, "good", std::nullopt), Remedy::kLeave);
}

TEST(TouchedKeys, ASecondRunFindsNothingToDo) {
  EXPECT_EQ(Judge({Write(50, 0, 900), Write(150, 900)}, "good", "good"), Remedy::kNone);
  EXPECT_EQ(Judge({Insert(50), Delete(150)}, std::nullopt, std::nullopt), Remedy::kNone);
}

TEST(TouchedKeys, AChangeOfExpiryAloneIsUndone) {
  EXPECT_EQ(Judge({Write(50, 900)}, "same", "same"), Remedy::kPut);
  EXPECT_EQ(Judge({Write(50, 0, 900)}, "same", "same"), Remedy::kPut);
  EXPECT_EQ(Judge({Write(50), Write(150, 900)}, "same", "same"), Remedy::kLeave);
}

TEST(TouchedKeys, AnExpiryIsNobodysWrite) {
  EXPECT_EQ(Judge({Delete(50, 40)}, "good", std::nullopt), std::nullopt);
  EXPECT_EQ(Judge({Write(50, 120), Delete(120, 120)}, "good", std::nullopt), Remedy::kPut);
  EXPECT_EQ(Judge({Write(50, 120), Delete(119, 120)}, "good", std::nullopt), Remedy::kLeave);
}

TEST(TouchedKeys, AValueThatWouldHaveExpiredDoesNotComeBack) {
  EXPECT_EQ(Judge({Write(50, 0, 200)}, "good", "bad"), Remedy::kDelete);
  EXPECT_EQ(Judge({Delete(50, 200)}, "good", std::nullopt), Remedy::kNone);
  EXPECT_EQ(Judge({Delete(41, 40), Insert(50)}, "good", "bad"), Remedy::kDelete);
  EXPECT_EQ(Judge({Delete(41, 40), Insert(50), Delete(60)}, "good", std::nullopt), Remedy::kNone);
}

}  // namespace
}  // namespace varve
