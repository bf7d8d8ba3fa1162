#include "custody/seat_log.h"

#include <gmock/gmock.h>

#include "base/async.h"
#include "custody/seat_frames.h"
#include "sim/world/process.h"
#include "sim/world/seat_drive.h"

namespace varve {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ClusterId kCluster{7};
constexpr ProcessId kFirst = 11;

Panel PanelOf(int64_t serial) { return {.id = {1, serial}, .seats = {{kFirst}, {99}}}; }

SeatEntry Entry(int64_t slot, uint32_t index = 0, size_t bytes = 10) {
  return {{slot}, index, {Bytes(std::string(bytes, 'x'))}};
}

std::vector<std::string> PlacesIn(const SeatTail& tail) {
  std::vector<std::string> places(tail.entries.size());
  std::ranges::transform(tail.entries, places.begin(), [](const SeatEntry& entry) {
    return fmt::format("{}.{}", entry.slot, entry.index);
  });
  return places;
}

class Seat : public testing::Test {
 protected:
  Seat() {
    EXPECT_TRUE(Restart().ok());
    EXPECT_TRUE(Await(log_->Enter(kFirst)).ok());
  }

  template <typename T>
  T Await(Future<T> future) {
    EXPECT_TRUE(world_.RunUntil([&] { return future.ready(); }));
    return future.Take();
  }

  Status Restart(ClusterId cluster = kCluster) {
    log_.emplace(drive_.Open(), cluster);
    TaskScope scope;
    return Await(Start(scope, log_->Load()));
  }

  void CutPower() {
    log_.reset();
    drive_.CutPower();
    EXPECT_TRUE(Restart().ok());
  }

  Status Append(std::vector<SeatEntry> entries, int64_t confirmed = 0, int64_t serial = 1) {
    return Await(log_->Append({1, serial}, {confirmed}, std::move(entries)));
  }
  SeatTail Seal(int64_t after = 0, int64_t serial = 1) {
    return Await(log_->Seal(PanelOf(serial), {after}));
  }

  sim::World world_;
  Executor::Enter enter_{world_.AddProcess("node").executor()};
  sim::SeatDrive drive_{world_, "drive"};
  std::optional<SeatLog> log_;
};

TEST_F(Seat, GivesWhatItHoldsAndThenRefuses) {
  ASSERT_TRUE(Append({Entry(1), Entry(1, 1), Entry(2)}).ok());
  ASSERT_TRUE(Append({Entry(2), Entry(2, 1)}, 1).ok());
  const SeatTail tail = Seal(1);
  EXPECT_TRUE(tail.live);
  EXPECT_THAT(PlacesIn(tail), ElementsAre("2.0", "2.1"));
  EXPECT_TRUE(Append({Entry(2, 2)}, 1).Is(ErrorCode::kExists));
  EXPECT_EQ(Seal(0).confirmed, Slot{1});

  ASSERT_TRUE(Append({Entry(4)}, 3, 2).ok());
  EXPECT_THAT(PlacesIn(Seal(3, 2)), ElementsAre("4.0"));
}

TEST_F(Seat, AScrubLeavesOnlyLaterSlotsAndTheNamedPanelsLastGroup) {
  const auto bytes_of_values = [this] {
    const std::string both = drive_.synced()[0] + drive_.synced()[1];
    int64_t bytes = 0;
    for (size_t at = 0; (at = both.find("xxxxxxxxxx", at)) != std::string::npos; at += 10)
      bytes += 10;
    return bytes;
  };
  // The first is so long that its end outlasts the groups that replace it.
  for (int64_t slot = 1; slot <= 8; ++slot) {
    ASSERT_TRUE(Append({Entry(slot, 0, slot == 1 ? 40'000 : 100)}, slot - 1).ok());
  }
  ASSERT_GT(bytes_of_values(), 20'000);
  ASSERT_TRUE(Await(log_->Scrub({6}, {1, 1})).ok());
  EXPECT_EQ(bytes_of_values(), 200);
  CutPower();
  ASSERT_TRUE(Await(log_->Scrub({8}, {1, 1})).ok());
  EXPECT_THAT(PlacesIn(Seal(7)), ElementsAre("8.0"));
  EXPECT_EQ(bytes_of_values(), 100);
  drive_.conditions().failing = true;
  EXPECT_FALSE(Await(log_->Scrub({8}, {1, 2})).ok());
  drive_.conditions().failing = false;
  drive_.Replace(drive_.synced());
  ASSERT_TRUE(Await(log_->Scrub({8}, {1, 2})).ok());
  EXPECT_EQ(bytes_of_values(), 0);
}

TEST_F(Seat, AScrubLosesNothingToAppendsOrAPowerCut) {
  for (int64_t round = 1; round <= 200; ++round) {
    drive_.Replace({});
    ASSERT_TRUE(Restart().ok());
    ASSERT_TRUE(Await(log_->Enter(kFirst)).ok());
    const int64_t stored = 1 + round % 13;
    int64_t answered = 0;
    for (; answered < stored + round % 3; ++answered) {
      const size_t bytes = answered == 0 ? 40'000 : 100;
      ASSERT_TRUE(Append({Entry(answered + 1, 0, bytes)}, std::min(answered, stored)).ok());
    }
    std::ignore = log_->Scrub({stored}, {1, 1});
    Future<Status> appended = log_->Append({1, 1}, {stored}, {Entry(answered + 1)});
    const auto cut_at = world_.now() + round * 15us;
    world_.At(cut_at, [] {});
    ASSERT_TRUE(world_.RunUntil([&] { return world_.now() >= cut_at; }));
    if (appended.ready() && appended.Take().ok()) ++answered;
    CutPower();
    const std::vector<std::string> places = PlacesIn(Seal(stored));
    ASSERT_GE(std::ssize(places), answered - stored) << round;
    for (int64_t i = 0; i < answered - stored; ++i) {
      EXPECT_EQ(places[i], fmt::format("{}.0", stored + 1 + i));
    }
  }
}

TEST_F(Seat, RefusesAGap) {
  EXPECT_TRUE(Append({Entry(2)}).Is(ErrorCode::kInvalid));
  ASSERT_TRUE(Append({Entry(1)}).ok());
  EXPECT_TRUE(Append({Entry(1, 2)}).Is(ErrorCode::kInvalid));
  EXPECT_TRUE(Append({Entry(3)}).Is(ErrorCode::kInvalid));
}

TEST_F(Seat, KeepsAllThatItAnsweredThroughAPowerCut) {
  for (int64_t round = 1; round <= 40; ++round) {
    drive_.Replace({});
    ASSERT_TRUE(Restart().ok());
    ASSERT_TRUE(Await(log_->Enter(kFirst)).ok());
    // The store falls behind by ever more, so that the halves first take turns and then grow.
    const int64_t confirmed = round / 2;
    for (int64_t slot = 1; slot <= round; ++slot) {
      ASSERT_TRUE(Append({Entry(slot, 0, 3000), Entry(slot, 1, 3000)}, slot / 2).ok());
    }
    std::ignore = log_->Append({1, 1}, {confirmed}, {Entry(round + 1, 0, 9000)});
    CutPower();
    const SeatTail tail = Seal(confirmed);
    EXPECT_THAT(tail.seats, ElementsAre(kFirst));
    EXPECT_FALSE(tail.live || tail.unreadable);
    ASSERT_GE(std::ssize(tail.entries), 2 * (round - confirmed));
    for (int64_t i = 0; i < 2 * (round - confirmed); ++i) {
      EXPECT_EQ(PlacesIn(tail).at(i), fmt::format("{}.{}", confirmed + 1 + i / 2, i % 2));
    }
  }
}

TEST_F(Seat, ReusesItsRoom) {
  for (int64_t slot = 1; slot <= 100; ++slot) ASSERT_TRUE(Append({Entry(slot)}, slot - 1).ok());
  for (const std::string& file : drive_.synced()) EXPECT_LE(file.size(), 4 * kSeatBlockBytes);
}

TEST_F(Seat, CallsShareASync) {
  std::vector<Future<Status>> calls;
  calls.reserve(50);
  for (uint32_t index = 0; index < 50; ++index) {
    calls.push_back(log_->Append({1, 1}, {}, {Entry(1, index)}));
  }
  EXPECT_TRUE(Await(std::move(calls.back())).ok());
  EXPECT_EQ(drive_.synced()[0].size(), 2 * kSeatBlockBytes);
}

TEST_F(Seat, GivesWhatLiesBeyondDamage) {
  for (uint32_t index = 0; index < 3; ++index) ASSERT_TRUE(Append({Entry(1, index)}).ok());
  sim::SeatDrive::Image image = drive_.synced();
  ++image[0][kSeatBlockBytes + 30];
  drive_.Replace(image);
  CutPower();
  EXPECT_THAT(PlacesIn(Seal()), ElementsAre("1.0", "1.2"));
}

TEST_F(Seat, SaysHowFarItGotThoughTheStoreHasAll) {
  SeatEntry entry = Entry(1);
  entry.number = 7;
  ASSERT_TRUE(Append({entry}).ok());
  EXPECT_EQ(Seal(1).reach, 7);
  CutPower();
  EXPECT_EQ(Seal(1).reach, 7);
}

TEST_F(Seat, AnEmptyDiskSpeaksForNobody) {
  ASSERT_TRUE(Append({Entry(1)}).ok());
  drive_.Replace({});
  CutPower();
  EXPECT_THAT(Seal().seats, IsEmpty());
}

TEST_F(Seat, SpeaksForAProcessBeforeTheLast) {
  ASSERT_TRUE(Append({Entry(1)}).ok());
  CutPower();
  ASSERT_TRUE(Await(log_->Enter(kFirst + 1)).ok());
  CutPower();
  EXPECT_THAT(PlacesIn(Seal()), ElementsAre("1.0"));
}

TEST_F(Seat, AFailedSyncEndsTheSeat) {
  drive_.conditions().failing = true;
  EXPECT_FALSE(Append({Entry(1)}).ok());
  drive_.conditions().failing = false;
  EXPECT_FALSE(Append({Entry(1, 1)}).ok());
  EXPECT_FALSE(Await(log_->Enter(kFirst)).ok());

  world_.RunFor(61s);
  ASSERT_TRUE(Await(log_->Enter(kFirst)).ok());
  ASSERT_TRUE(Append({Entry(2)}, 1, 2).ok());
  CutPower();
  EXPECT_THAT(PlacesIn(Seal(1, 2)), ElementsAre("2.0"));
}

TEST_F(Seat, AFullDiskKeepsWhatItHad) {
  drive_.conditions().full = true;
  uint32_t taken = 0;
  while (Append({Entry(1, taken)}).ok()) ASSERT_LT(++taken, 100);
  CutPower();
  EXPECT_EQ(Seal().entries.size(), taken);
  EXPECT_GT(taken, 0);
}

TEST_F(Seat, RefusesAnotherClustersDisk) { EXPECT_TRUE(Restart({8}).Is(ErrorCode::kInvalid)); }

}  // namespace
}  // namespace varve
