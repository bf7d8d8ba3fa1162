#include "log/deputation.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

const std::vector<Panel::Seat> kFirst = {{1, "leader", "a"}, {2, "deputy", "b"}};
const std::vector<Panel::Seat> kSecond = {{1, "leader", "a"}, {3, "deputy", "b"}};

// Its first panel was named in slot 5, and sits.
Deputation Sitting() {
  Deputation deputation(7);
  deputation.Appoint(kFirst);
  deputation.OnSend({5}, false);
  deputation.OnConfirmed({5});
  return deputation;
}

TEST(Deputation, APanelSitsOnceItsFirstRecordIsConfirmed) {
  Deputation deputation(7);
  EXPECT_FALSE(deputation.OnSend({4}, false));
  deputation.Appoint(kFirst);
  const PanelId id = deputation.OnSend({5}, false).value_or(Panel{}).id;
  EXPECT_EQ(deputation.OnSend({6}, false).value_or(Panel{}).id, id);
  deputation.OnConfirmed({4});
  EXPECT_EQ(deputation.sitting(), nullptr);
  deputation.OnConfirmed({5});
  ASSERT_NE(deputation.sitting(), nullptr);
  EXPECT_EQ(deputation.sitting()->seats, kFirst);
}

TEST(Deputation, OnlyADurablePanelThatSitsIsEntrusted) {
  Deputation deputation = Sitting();
  EXPECT_FALSE(deputation.Entrust({6}));
  deputation.Appoint(kFirst, /*durable=*/true);
  const Panel durable = deputation.OnSend({6}, false).value_or(Panel{});
  EXPECT_TRUE(durable.durable);
  EXPECT_FALSE(deputation.Entrust({7}));
  deputation.OnConfirmed({6});
  EXPECT_EQ(deputation.Entrust({7}), durable.id);

  deputation.OnBroken(durable.id);
  EXPECT_FALSE(deputation.Entrust({7}));
  EXPECT_NE(deputation.sitting(), nullptr);
  EXPECT_GT(deputation.OnSend({7}, false).value_or(Panel{}).id, durable.id);
}

TEST(Deputation, APanelIsNamedUntilRecordsHoldAllThatItWasGiven) {
  Deputation deputation(7);
  deputation.Appoint(kFirst, /*durable=*/true);
  const PanelId first = deputation.OnSend({5}, false).value_or(Panel{}).id;
  deputation.OnConfirmed({5});
  EXPECT_EQ(deputation.Entrust({8}), first);
  deputation.Appoint(kSecond, /*durable=*/true);
  EXPECT_EQ(deputation.OnSend({6}, false).value_or(Panel{}).id, first);
  EXPECT_FALSE(deputation.Entrust({9})) << "or it might never be replaced";
  EXPECT_EQ(deputation.OnSend({7}, false).value_or(Panel{}).id, first);
  EXPECT_EQ(deputation.OnSend({8}, false).value_or(Panel{}).seats, kSecond);
}

TEST(Deputation, APanelSitsUntilARecordThatNamesAnotherIsSent) {
  Deputation deputation = Sitting();
  const PanelId first = deputation.sitting()->id;
  deputation.Appoint(kSecond);
  EXPECT_NE(deputation.sitting(), nullptr);
  EXPECT_GT(deputation.OnSend({6}, false).value_or(Panel{}).id, first);
  EXPECT_EQ(deputation.sitting(), nullptr);
}

TEST(Deputation, AHandoverEndsIt) {
  Deputation deputation = Sitting();
  EXPECT_FALSE(deputation.OnSend({6}, true));
  EXPECT_EQ(deputation.sitting(), nullptr);
}

TEST(Deputation, ADismissedPanelIsNamedAnew) {
  Deputation deputation = Sitting();
  const PanelId first = deputation.sitting()->id;
  deputation.OnDismissed(first);
  EXPECT_EQ(deputation.sitting(), nullptr);
  deputation.OnSend({6}, false);
  deputation.OnConfirmed({6});
  deputation.OnDismissed(first);
  ASSERT_NE(deputation.sitting(), nullptr);
  EXPECT_GT(deputation.sitting()->id, first);
}

TEST(Oath, OnlyTheProcessInASeatCanGiveItUp) {
  EXPECT_FALSE(Oath(3).Dismiss({{7, 1}, kFirst}));
  EXPECT_TRUE(Oath(2).Dismiss({{7, 1}, kFirst}));
}

TEST(Oath, ALateDismissalOfAnEarlierPanelUndoesNothing) {
  Oath oath(2);
  oath.Dismiss({{8, 1}, kFirst});
  oath.Dismiss({{7, 4}, kFirst});
  EXPECT_FALSE(oath.Vouches({7, 9}));
  EXPECT_FALSE(oath.Vouches({8, 1}));
  EXPECT_TRUE(oath.Vouches({8, 2}));
}

}  // namespace
}  // namespace varve
