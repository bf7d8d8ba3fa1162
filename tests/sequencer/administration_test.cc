#include "sequencer/administration.h"

#include <gmock/gmock.h>

namespace varve {
namespace {

using testing::Return;

class MockCensus : public Census {
 public:
  MOCK_METHOD(bool, settled, (), (const, override));
  MOCK_METHOD(Holds, holds, (), (const, override));
  MOCK_METHOD(std::vector<NodeClock>, clocks, (Timestamp), (const, override));
  MOCK_METHOD(Result<std::string>, ChooseSuccessor, (const std::string&), (const, override));
  MOCK_METHOD(Status, CheckAllRead, (FormatNumber), (const, override));
};

class Administering : public testing::Test {
 protected:
  Administration::Outcome Decide(const Command& command) {
    return administration_.Decide(command, kNow);
  }

  static constexpr ClusterTime kNow{Timestamp{1'000'000}};
  ClusterState state_;
  StandstillWatch standstills_{kNow};
  MockCensus census_;
  Administration administration_{state_, standstills_, census_, "leader", 7};
};

TEST_F(Administering, ACheckpointWantsACutAndLeavesTheState) {
  const Administration::Outcome outcome = Decide(CutNow{});
  EXPECT_TRUE(outcome.wants_cut);
  EXPECT_FALSE(outcome.changes_state);
  EXPECT_EQ(outcome.receipt->ts, kNow.ts);
}

TEST_F(Administering, AHandoverNamesTheEpochThatEndsUnlessTheSuccessorLeads) {
  EXPECT_EQ(Decide(HandOver{"leader"}).successor, std::nullopt);
  EXPECT_CALL(census_, ChooseSuccessor("")).WillOnce(Return(std::string("other")));
  const Administration::Outcome outcome = Decide(HandOver{});
  EXPECT_EQ(outcome.successor, "other");
  EXPECT_EQ(outcome.receipt->number, 7);
}

TEST_F(Administering, SettingsChangeTogetherOrNotAtAll) {
  const Settings before = state_.settings;
  EXPECT_FALSE(Decide(Configure{.changes = {{"retention", 77s}, {"lease", 0s}}}).receipt.ok());
  EXPECT_EQ(state_.settings.retention, before.retention);
  EXPECT_TRUE(Decide(Configure{.changes = {{"retention", 77s}}}).changes_state);
  EXPECT_EQ(state_.settings.retention, 77s);
}

TEST_F(Administering, DeputiesKeepWritesOnlyInFormat4) {
  state_.format = 3;
  EXPECT_FALSE(Decide(Configure{.durability = Durability::kDeputies}).receipt.ok());
  EXPECT_FALSE(IsDurable(state_.settings));
  EXPECT_TRUE(Decide(Configure{.durability = Durability::kStore}).receipt.ok());
  state_.format = 4;
  EXPECT_TRUE(Decide(Configure{.durability = Durability::kDeputies}).receipt.ok());
  EXPECT_TRUE(IsDurable(state_.settings));
}

TEST_F(Administering, TheFormatRisesOnlyIfAllNodesReadItAndNeverFalls) {
  state_.format = 3;
  EXPECT_CALL(census_, CheckAllRead(4))
      .WillOnce(Return(Error{ErrorCode::kInvalid, "a node is old"}))
      .WillOnce(Return(kOk));
  EXPECT_FALSE(Decide(RaiseFormat{4}).receipt.ok());
  EXPECT_TRUE(Decide(RaiseFormat{4}).receipt.ok());
  EXPECT_FALSE(Decide(RaiseFormat{3}).receipt.ok());
  EXPECT_EQ(state_.format, 4);
}

}  // namespace
}  // namespace varve
