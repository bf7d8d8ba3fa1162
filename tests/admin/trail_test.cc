// Which instants saved changes lead to.
#include <gmock/gmock.h>

#include "admin/changes/dates.h"
#include "admin/changes/trail.h"

namespace varve {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int64_t kOld = 11;
constexpr int64_t kNew = 13;
constexpr int64_t kCopy = 15;

Segment Between(int64_t after, int64_t until, int64_t leader = kOld, int64_t before = 0) {
  return {{{after}, before == 0 ? leader : before}, {{until}, leader}};
}

Manifest BackupsAt(std::initializer_list<Point> points) {
  Manifest manifest;
  ClusterState& state = manifest.cut.state;
  for (const Point point : points) {
    state.pins.push_back({.ts = point.ts, .steady_expiry = {point.leader}});
  }
  state.horizon = state.pins.front().ts;
  return manifest;
}

TEST(Trail, ANameGivesBackItsSegmentAndNoOtherNameDoes) {
  Segment segment = Between(10, 20, kNew, kOld);
  segment.dated_until = {7};
  const std::string name = SegmentName(segment);
  EXPECT_EQ(ParseSegmentName(name), segment);
  for (const std::string& other :
       {name + "0", name + "-0", name.substr(1), name.substr(0, 40), SegmentName(Between(20, 20)),
        SegmentName(Between(10, INT64_MAX)), std::string("changes/notes.txt")}) {
    EXPECT_EQ(ParseSegmentName(other), std::nullopt) << other;
  }
}

TEST(Trail, GoesOnFromInsideASegmentAndAcrossLeaders) {
  const Trail all = {Between(10, 20), Between(20, 30), Between(30, 40, kNew, kOld)};
  EXPECT_EQ(TrailFrom(all, {{10}, kOld}), all);
  EXPECT_THAT(TrailFrom(all, {{25}, kOld}), ElementsAre(all[1], all[2]));
  EXPECT_THAT(TrailFrom(all, {{35}, kNew}), ElementsAre(all[2]));
  EXPECT_THAT(TrailFrom(all, {{40}, kNew}), IsEmpty());
  EXPECT_THAT(TrailFrom(all, {{9}, kOld}), IsEmpty());
}

TEST(Trail, NeverCrossesIntoAnotherHistory) {
  // A copy parted from the original at 20.
  const Trail all = {Between(10, 20), Between(20, 50), Between(30, 60, kCopy), Between(50, 55),
                     Between(55, 70, kCopy)};
  EXPECT_THAT(TrailFrom(all, {{10}, kOld}), ElementsAre(all[0], all[1], all[3]));
  EXPECT_THAT(TrailFrom(all, {{30}, kCopy}), ElementsAre(all[2], all[4]));
  EXPECT_THAT(TrailFrom(all, {{25}, kCopy}), IsEmpty());
  EXPECT_THAT(TrailFrom(all, {{25}, 0}), IsEmpty());
}

TEST(Trail, TwoFollowersMakeOneTrail) {
  const Trail all = {Between(10, 15), Between(10, 20), Between(15, 25), Between(25, 30)};
  EXPECT_THAT(TrailFrom(all, {{10}, kOld}), ElementsAre(all[1], all[2], all[3]));
  EXPECT_THAT(FindOrphans(all, BackupsAt({{{10}, kOld}})), IsEmpty());
}

TEST(Trail, EndsAtALostSegmentWhoseSuccessorIsAnOrphan) {
  const Trail all = {Between(5, 20), Between(30, 40), Between(40, 50), Between(60, 70)};
  EXPECT_THAT(TrailFrom(all, {{10}, kOld}), ElementsAre(all[0]));
  EXPECT_THAT(FindOrphans(all, BackupsAt({{{10}, kOld}, {{60}, kOld}})), ElementsAre(all[1]));
}

TEST(Trail, ReachesNeitherTheNextBackupNorTheTimeOfTwoHistories) {
  const Trail trail = {Between(10, 100)};
  Manifest backups = BackupsAt({{{10}, kOld}, {{50}, kCopy}});
  EXPECT_EQ(ReachOf(backups, 0, trail), Timestamp{49});
  EXPECT_EQ(ReachOf(backups, 1, {}), Timestamp{50});
  backups.cut.state.lost_tails = {{{30}, {50}}};
  EXPECT_EQ(ReachOf(backups, 0, trail), Timestamp{29});
  EXPECT_EQ(ReachOf(backups, 1, {Between(50, 60, kCopy)}), Timestamp{60});
}

Timestamp At(Duration time) { return Timestamp{} + 1000s + time; }

TEST(Dates, FollowTheClustersLead) {
  const std::vector<SavedDate> saved = {{At(0ms), At(5000ms)}, {At(250ms), At(5250ms)}};
  EXPECT_EQ(TimestampOfDate(saved, At(0ms)), At(5000ms));
  EXPECT_EQ(TimestampOfDate(saved, At(100ms)), At(5100ms));
  EXPECT_EQ(TimestampOfDate(saved, At(250ms)), At(5250ms));
}

TEST(Dates, TakeTheSmallerLeadAcrossAStepOrAStall) {
  EXPECT_EQ(TimestampOfDate({{{At(0ms), At(0ms)}, {At(250ms), At(9s)}}}, At(200ms)), At(200ms));
  EXPECT_EQ(TimestampOfDate({{{At(0ms), At(0ms)}, {At(250ms), At(1ms)}}}, At(200ms)), At(0ms));
}

TEST(Dates, AreUnknownBesideOneThatWasRefused) {
  const std::vector<SavedDate> saved = {{At(0ms), At(0ms)}, {At(500ms), At(500ms)}};
  for (const Duration time : {-1ms, 1ms, 250ms, 499ms, 501ms}) {
    EXPECT_EQ(TimestampOfDate(saved, At(time)), std::nullopt);
  }
}

}  // namespace
}  // namespace varve
