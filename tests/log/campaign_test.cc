// Campaigns, each stopped at one request while the store changes (L3, L5, L6, L8, F2).
#include "log/campaign.h"

#include <gmock/gmock.h>

#include "catalog/identity.h"
#include "log/epochs.h"
#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

using Outcome = Campaign::Outcome;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr ClusterId kCluster{7};
constexpr Epoch kOld{1, 10};
constexpr Duration kSettlingTime = 100ms;

// A node with a connection of its own. Each step runs until it ends or a trap holds it.
class Contender {
 public:
  Contender(Sandbox& box, std::string name)
      : box_(box),
        name_(std::move(name)),
        store_(box.objects().Connect(box.world().AddProcess(name_))) {
    tailer_.Restart(*box_.Run(roots_.Publish({})), kOld);
  }

  SimStore::Trap Trap(std::string object, Fate fate = Fate::kHold) {
    return {box_.objects(), {StoreOp::kCreate, std::move(object), name_}, fate};
  }

  void Stand() {
    ReadToTheEnd();
    Run();
  }

  void ReadToTheEnd() {
    while (*box_.Run(tailer_.Poll()) == Tailer::Found::kMore) {
    }
  }

  // Begins the campaign, or goes on with it.
  void Run() {
    if (!campaign_) campaign_.emplace(*store_, kCluster, roots_, tailer_, name_, "");
    run_ = Start(tasks_, campaign_->Run());
    box_.RunFor(kSettlingTime);
  }

  Result<Outcome> Finish() { return box_.Run(*std::exchange(run_, std::nullopt)); }
  // The epoch of each record, in order of slot.
  const std::vector<int64_t>& applied() const { return applied_; }

 private:
  Sandbox& box_;
  std::string name_;
  std::unique_ptr<Store> store_;
  Roots roots_{*store_, kCluster};
  std::vector<int64_t> applied_;
  Tailer tailer_{*store_, kCluster, roots_, kMiB, [this](const Record& record, Instant) {
                   applied_.push_back(record.position.epoch.number);
                   return kOk;
                 }};
  std::optional<Campaign> campaign_;
  std::optional<Future<Result<Outcome>>> run_;
  TaskScope tasks_;
};

class CampaignTest : public testing::Test {
 protected:
  void Write(const Record& record) {
    objects_.Write(NameOf(kCluster, record), SealRecord(kCluster, record));
  }
  void Release(SimStore::Trap& trap) {
    trap.Release();
    box_.RunFor(kSettlingTime);
  }
  void ExpectToWinOnlyAfterReadingOn() {
    ASSERT_EQ(*node_.Finish(), Outcome::kReadOn);
    node_.Stand();
    EXPECT_EQ(*node_.Finish(), Outcome::kWon);
  }

  const Record first_{.position = {kOld, {1}}};
  const std::string claim_ = ClaimName(kCluster, 2);
  const std::string door_ = DoorName(kCluster, 2);
  const std::string start_ = StartName(kCluster, 2);
  Sandbox box_;
  SimStore& objects_ = box_.objects();
  Contender node_{box_, "node"};
  Contender rival_{box_, "rival"};
};

TEST_F(CampaignTest, TakesOnARecordThatLandsJustBeforeItsClaim) {
  SimStore::Trap claim = node_.Trap(claim_);
  node_.Stand();
  Write(first_);
  Release(claim);
  ExpectToWinOnlyAfterReadingOn();
  EXPECT_THAT(node_.applied(), ElementsAre(1, 2));
}

TEST_F(CampaignTest, DoesNotSealOffARecordThatGetsAndListingsLeaveOut) {
  SimStore::Trap claim = node_.Trap(claim_);
  node_.Stand();
  Write(first_);
  objects_.SetUnreadable(RecordName(first_.position), true);
  Release(claim);
  objects_.SetUnreadable(RecordName(first_.position), false);
  ExpectToWinOnlyAfterReadingOn();
  EXPECT_THAT(node_.applied(), ElementsAre(1, 2));
}

TEST_F(CampaignTest, DoesNotTakeACollectedSlotForTheEnd) {
  SimStore::Trap claim = node_.Trap(claim_);
  node_.Stand();
  Roots roots(box_.store(), kCluster);
  ASSERT_TRUE(
      box_.Run(roots.Publish({.checkpoint = {{1}}, .cut_slot = {5}, .confirmed = {6}})).ok());
  Release(claim);
  EXPECT_EQ(*node_.Finish(), Outcome::kReadOn);
  EXPECT_FALSE(objects_.Read(start_));
}

TEST_F(CampaignTest, ClaimsNothingWhileALaterRecordConfirmsAMissingOne) {
  Write({.position = {kOld, {2}}, .confirmed = {1}});
  node_.Stand();
  EXPECT_EQ(*node_.Finish(), Outcome::kLost);
  EXPECT_FALSE(objects_.Read(claim_));
}

TEST_F(CampaignTest, DoesNotBuildOnARecordThatVanishesBeforeTheDoorIsWritten) {
  Write(first_);
  SimStore::Trap door = node_.Trap(door_);
  node_.Stand();
  objects_.Remove(RecordName(first_.position));
  Release(door);
  ExpectToWinOnlyAfterReadingOn();
  EXPECT_THAT(node_.applied(), ElementsAre(2));
}

TEST_F(CampaignTest, WritesNoStartWithinTheLease) {
  Write({.position = first_.position, .lease = 10s});
  node_.Stand();
  box_.RunFor(10300ms);
  EXPECT_FALSE(objects_.Read(start_));
  EXPECT_EQ(*node_.Finish(), Outcome::kWon);
}

TEST_F(CampaignTest, StopsWaitingOutTheLeaseOnceARivalHasClaimed) {
  Write({.position = first_.position, .lease = 10s});
  node_.Stand();
  objects_.Write(ClaimName(kCluster, 3), {});
  ASSERT_EQ(*node_.Finish(), Outcome::kReadOn);
  node_.Stand();
  EXPECT_EQ(*node_.Finish(), Outcome::kLost);
  EXPECT_LT(box_.world().now(), 1s);
}

TEST_F(CampaignTest, FollowsAStartThatLandsJustBeforeItsClaim) {
  SimStore::Trap start = rival_.Trap(start_);
  rival_.Stand();
  SimStore::Trap claim = node_.Trap(ClaimName(kCluster, 3));
  node_.Stand();
  Release(start);
  EXPECT_EQ(*rival_.Finish(), Outcome::kWon);
  Release(claim);
  ExpectToWinOnlyAfterReadingOn();
  EXPECT_THAT(node_.applied(), ElementsAre(2, 3));
}

TEST_F(CampaignTest, SparesARivalThatHasStartedSinceTheLogWasRead) {
  SimStore::Trap start = rival_.Trap(start_);
  rival_.Stand();
  node_.ReadToTheEnd();
  Release(start);
  EXPECT_EQ(*rival_.Finish(), Outcome::kWon);
  node_.Run();
  EXPECT_EQ(*node_.Finish(), Outcome::kLost);
  EXPECT_FALSE(objects_.Read(ClaimName(kCluster, 3)));
}

TEST_F(CampaignTest, ConfirmsNothingByAStartThatWasPassedOver) {
  SimStore::Trap start = node_.Trap(start_);
  node_.Stand();
  rival_.Stand();
  EXPECT_EQ(*rival_.Finish(), Outcome::kWon);
  Release(start);
  EXPECT_EQ(*node_.Finish(), Outcome::kLost);
  EXPECT_THAT(node_.applied(), IsEmpty());
}

TEST_F(CampaignTest, LeavesTheOldGateClosedForGoodThoughAnUnsyncedClaimClosedIt) {
  const SimStore::Trap unsynced = rival_.Trap(claim_, Fate::kHoldSync);
  rival_.Stand();
  node_.Stand();
  EXPECT_EQ(*node_.Finish(), Outcome::kWon);
  objects_.CutPower();
  EXPECT_TRUE(box_.Run(LookAtGate(box_.store(), kCluster, {kOld})).Is(ErrorCode::kExists));
}

// A power cut takes the claim, the old leader confirms a record, and the number is claimed again.
TEST_F(CampaignTest, LooksForTheEndAgainIfTheOldGateMayHaveOpenedMeanwhile) {
  objects_.Write(claim_, Bytes("one nonce"));
  SimStore::Trap door = node_.Trap(DoorName(kCluster, 3));
  node_.Stand();
  Write(first_);
  objects_.Write(claim_, Bytes("another nonce"));
  Release(door);
  ExpectToWinOnlyAfterReadingOn();
  EXPECT_THAT(node_.applied(), ElementsAre(1, 3));
}

TEST_F(CampaignTest, BuildsOnNoRecordThatWasLostAndHasLandedAgainUnsynced) {
  objects_.conditions().may_misplace = true;
  objects_.Write(std::string(kBackupIdName), {});  // Or the search for roots would await an id.
  const std::string name = RecordName(first_.position);
  const SimStore::Trap unsynced(objects_, {StoreOp::kCreate, name}, Fate::kHoldSync);
  const auto send = [&] {
    std::ignore = box_.store().Create(name, SealRecord(kCluster, first_), Lane::kLog);
    box_.RunFor(kSettlingTime);
  };
  send();
  SimStore::Trap door = node_.Trap(door_);
  SimStore::Trap latches = node_.Trap(std::string(kLatchPrefix));
  node_.Stand();
  // As if this had come before any write of the candidate's.
  objects_.CutPower();
  objects_.Remove(name);
  Release(latches);
  send();
  SimStore::Trap start = node_.Trap(start_);
  Release(door);
  objects_.CutPower();
  Release(start);

  ASSERT_FALSE(objects_.Read(name));
  EXPECT_EQ(*node_.Finish(), Outcome::kReadOn);
  EXPECT_THAT(node_.applied(), IsEmpty());
}

TEST_F(CampaignTest, GoesOnWithAClaimWhoseAnswerWasLost) {
  const SimStore::Trap claim = node_.Trap(claim_, Fate::kLoseReply);
  node_.Stand();
  EXPECT_TRUE(node_.Finish().Is(ErrorCode::kUnavailable));
  node_.Stand();
  EXPECT_EQ(*node_.Finish(), Outcome::kWon);
  EXPECT_EQ(claim.caught().size(), 1);
}

// The rival's claim is on its way, and will replace what it finds.
class CampaignOnAReplacingStore : public CampaignTest {
 protected:
  CampaignOnAReplacingStore() {
    objects_.conditions().replace_rate = 1;
    rival_.Stand();
  }

  SimStore::Trap rivals_claim_ = rival_.Trap(claim_);
};

TEST_F(CampaignOnAReplacingStore, IsLostAtAShutDoor) {
  node_.Stand();
  EXPECT_EQ(*node_.Finish(), Outcome::kWon);
  Release(rivals_claim_);
  EXPECT_EQ(*rival_.Finish(), Outcome::kLost);
}

// With latches it would enter a round beside that write, and so take the round from the rival.
TEST_F(CampaignOnAReplacingStore, WritesNoDoorIfItsClaimWasReplacedWhileItReadOn) {
  SimStore::Trap claim = node_.Trap(claim_);
  node_.Stand();
  Write(first_);
  Release(claim);
  ASSERT_EQ(*node_.Finish(), Outcome::kReadOn);
  Release(rivals_claim_);
  const SimStore::Trap door = node_.Trap(door_, Fate::kNormal);
  node_.Stand();
  EXPECT_EQ(*node_.Finish(), Outcome::kOverwritten);
  EXPECT_THAT(door.caught(), IsEmpty());
}

TEST_F(CampaignOnAReplacingStore, IsNotWonWithAClaimThatWasReplacedNorByASecondCopyOfIt) {
  SimStore::Trap second_copy = node_.Trap(claim_, Fate::kLandTwice);
  SimStore::Trap door = node_.Trap(door_);
  node_.Stand();
  Release(rivals_claim_);
  EXPECT_EQ(*rival_.Finish(), Outcome::kWon);
  Release(second_copy);
  Release(door);
  EXPECT_NE(*node_.Finish(), Outcome::kWon);
}

}  // namespace
}  // namespace varve::sim
