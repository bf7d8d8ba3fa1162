#include "sequencer/batch_builder.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

class Batches : public testing::Test {
 protected:
  Batches() { Confirm(batches_.Seal(kStart, kStart), 0s); }

  void Confirm(const Bytes& encoded, Duration took) {
    batches_.OnStored({encoded}, kStart, kStart + took);
    batches_.OnConfirmed({encoded});
  }
  static Verdict Put(std::string_view value) { return {.mutations = {{.payload = value}}}; }

  static constexpr Instant kStart = Instant{} + 1h;
  const Tuning tuning_;
  BatchBuilder batches_{tuning_, 1ms};
};

TEST_F(Batches, ThatAreEmptyWaitForTheHeartbeatUnlessWanted) {
  EXPECT_EQ(batches_.SealTime({.heartbeat = 100ms}), kStart + 100ms);
  EXPECT_EQ(batches_.SealTime({.heartbeat = 100ms, .wanted_by = kStart + 7ms}), kStart + 7ms);
  EXPECT_LT(batches_.SealTime({.heartbeat = 100ms, .has_news = true}), kStart + 5ms);
  batches_.WantSoon();
  EXPECT_LT(batches_.SealTime({.heartbeat = 100ms}), kStart + 5ms);
}

TEST_F(Batches, WithVerdictsGoSoonUnlessTheLogIsSpared) {
  batches_.Add(Put("v"));
  EXPECT_LT(batches_.SealTime({.heartbeat = 100ms}), kStart + 5ms);
  EXPECT_EQ(batches_.SealTime({.heartbeat = 100ms, .sparing = true}), kStart + 100ms);
}

TEST_F(Batches, ThatAreFullTakeNoMoreAndGoAtOnce) {
  const std::string value(tuning_.record_bytes, 'v');
  EXPECT_TRUE(batches_.has_room());
  batches_.Add(Put(value));
  EXPECT_FALSE(batches_.has_room());
  EXPECT_EQ(batches_.SealTime({.heartbeat = 100ms, .sparing = true}), kLongAgo);
}

TEST_F(Batches, CountAsUnconfirmedUntilTheirLastPartIs) {
  batches_.Add(Put("value"));
  const Bytes encoded = batches_.Seal(kStart, kStart);
  EXPECT_FALSE(batches_.OpenChangesRows());
  EXPECT_EQ(batches_.unconfirmed_bytes(), encoded.size());

  const BatchPart first{Bytes(std::string(encoded.view().substr(0, 3))), /*last=*/false};
  batches_.OnStored(first, kStart, kStart);
  batches_.OnConfirmed(first);
  EXPECT_TRUE(batches_.UnconfirmedChangesRows());
  Confirm(Bytes(std::string(encoded.view().substr(3))), 1ms);
  EXPECT_FALSE(batches_.UnconfirmedChangesRows());
  EXPECT_EQ(batches_.unconfirmed_bytes(), 0);
}

TEST(BatchSpacing, FollowsTheTimeOfACreate) {
  const auto spacing = [](Duration overlap_from, Duration create) {
    const Tuning tuning{.sequencer = {.overlap_from = overlap_from}};
    BatchBuilder batches(tuning, create);
    const Instant start;
    for (int record = 0; record < 200; ++record) {
      const BatchPart part{batches.Seal(start, start)};
      batches.OnStored(part, start, start + create);
      batches.OnConfirmed(part);
    }
    batches.WantSoon();
    EXPECT_LT(batches.SealTime({.heartbeat = 1s}), start + 1ms) << "with none in flight";
    const Instant next = batches.SealTime({.heartbeat = 1s, .records_in_flight = 1});
    return std::chrono::round<std::chrono::milliseconds>(next - start);
  };
  EXPECT_EQ(spacing(0s, 8ms), 2ms);
  EXPECT_EQ(spacing(25ms, 8ms), 8ms);
  EXPECT_EQ(spacing(25ms, 60ms), 25ms);
  EXPECT_EQ(spacing(25ms, 400ms), 100ms);
}

}  // namespace
}  // namespace varve
