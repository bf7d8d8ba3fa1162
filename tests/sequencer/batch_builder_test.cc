#include "sequencer/batch_builder.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

class Batches : public testing::Test {
 protected:
  Batches() {
    batches_.Seal(kStart, kStart);
    batches_.OnDurable({}, kStart);
    batches_.OnConfirmed();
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

TEST_F(Batches, CountAsUnconfirmedThoughTheyAreDurable) {
  batches_.Add(Put("value"));
  const Bytes encoded = batches_.Seal(kStart, kStart);
  EXPECT_FALSE(batches_.OpenChangesRows());
  EXPECT_EQ(batches_.unconfirmed_bytes(), encoded.size());

  batches_.OnDurable({}, kStart + 1ms);
  EXPECT_TRUE(batches_.UnconfirmedChangesRows());
  batches_.OnConfirmed();
  EXPECT_FALSE(batches_.UnconfirmedChangesRows());
  EXPECT_EQ(batches_.unconfirmed_bytes(), 0);
}

TEST(BatchSpacing, FollowsTheTimeOfACreate) {
  const auto spacing = [](Duration overlap_from, Duration create) {
    const Tuning tuning{.sequencer = {.overlap_from = overlap_from}};
    BatchBuilder batches(tuning, create);
    const Instant start;
    for (int record = 0; record < 200; ++record) {
      batches.Seal(start, start);
      batches.OnCreated(create);
      batches.OnDurable({}, start + create);
      batches.OnConfirmed();
    }
    batches.WantSoon();
    EXPECT_LT(batches.SealTime({.heartbeat = 1s}), start + 1ms) << "with none in flight";
    EXPECT_LT(batches.SealTime({.heartbeat = 1s, .records_in_flight = 1, .held = true}),
              start + 1ms)
        << "while a panel confirms them";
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
