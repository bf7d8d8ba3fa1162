// Searches and writers that meet deleted roots.
#include "catalog/roots.h"

#include <gtest/gtest.h>

#include "base/envelope.h"
#include "catalog/format2.h"
#include "catalog/identity.h"
#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

constexpr ClusterId kCluster{7};

// Root n names checkpoint n.
class CollectedRoots : public testing::Test {
 protected:
  void SetIdentity(uint8_t version) {
    box_.objects().Write(std::string(kIdentityName),
                         Seal({}, kIdentityName, format2::Identity{kCluster}, version));
  }

  Root PublishUpTo(int64_t number) {
    while (newest_.number < number) {
      newest_ = *box_.Run(leader_.Publish({.checkpoint = {{newest_.number + 1}}}));
    }
    EXPECT_TRUE(box_.Run(CollectRoots(box_.store(), kCluster, number)).ok());
    return newest_;
  }

  Sandbox box_;
  Roots leader_{box_.store(), kCluster};
  Root newest_;
};

TEST_F(CollectedRoots, LeaveOnlyMilestonesAndWhatFollowsTheLast) {
  SetIdentity(2);
  PublishUpTo(515);
  EXPECT_EQ(*box_.Run(ListRoots(box_.store(), kCluster)),
            (std::vector<int64_t>{1, 257, 513, 514, 515}));
}

TEST_F(CollectedRoots, GoFromAStoreOfTheFirstReleaseToo) {
  SetIdentity(1);
  for (const int64_t number : {258, 515}) {
    PublishUpTo(number);
    EXPECT_FALSE(box_.objects().Read(RootName(2)));
    Roots searcher(box_.store(), kCluster);
    EXPECT_EQ(box_.Run(searcher.Newest())->number, number);
  }
}

TEST_F(CollectedRoots, OfAnotherClusterAreNeitherReadNorDeleted) {
  SetIdentity(2);
  const std::vector<std::string> strays = {RootName(3), RootName(259, ClusterId{8})};
  for (const std::string& name : strays) box_.objects().Write(name, Bytes("stray"));
  PublishUpTo(258);
  Roots searcher(box_.store(), kCluster);
  EXPECT_EQ(box_.Run(searcher.Newest())->number, 258);
  for (const std::string& name : strays) EXPECT_TRUE(box_.objects().Read(name));
}

TEST_F(CollectedRoots, HideNoNewerOneFromASearchThatStartsAnywhere) {
  const std::vector<int64_t> numbers = {1, 2, 255, 256, 257, 258, 512, 513, 700, 1025, 3000};
  std::vector<Root> starts = {{}};
  for (const int64_t number : numbers) {
    starts.push_back(PublishUpTo(number));
    for (const Root& start : starts) {
      Roots searcher(box_.store(), kCluster, start);
      const uint64_t gets = box_.objects().requests(StoreOp::kGet);
      EXPECT_EQ(box_.Run(searcher.Advance())->number, number) << "from " << start.number;
      EXPECT_LE(box_.objects().requests(StoreOp::kGet) - gets, 40U);
    }
  }
}

TEST_F(CollectedRoots, ThatADeposedLeaderBringsBackNeverStand) {
  const Root old = PublishUpTo(255);
  Roots deposed(box_.store(), kCluster, old);
  PublishUpTo(300);
  const Root late{.checkpoint = {{256}, /*nonce=*/1}};
  {
    const SimStore::Trap search(box_.objects(), {StoreOp::kGet, "roots/"}, Fate::kFail);
    ASSERT_FALSE(box_.Run(deposed.Publish(late)).ok());
  }
  ASSERT_TRUE(box_.objects().Read(RootName(256)));
  EXPECT_EQ(box_.Run(deposed.Publish(late))->number, 300);
  Roots follower(box_.store(), kCluster, old);
  EXPECT_EQ(box_.Run(follower.Advance())->number, 300);
}

}  // namespace
}  // namespace varve::sim
