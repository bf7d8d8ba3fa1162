#include "net/pacer.h"

#include <vector>

#include <gtest/gtest.h>

namespace varve {
namespace {

class PacerTest : public testing::Test {
 protected:
  // Offers events for a second, on each connection in turn, and gives the pause that results.
  Duration PauseAfter(size_t connections, Duration between_events) {
    std::vector<Pacer::Mark> marks(connections);
    const Instant end = now_ + 1s;
    for (size_t event = 0; now_ < end; ++event) {
      now_ += between_events;
      pacer_.OnPoll(now_);
      pacer_.OnReady(marks[event % connections]);
    }
    return Elapsed(now_, pacer_.next_poll());
  }

  Pacer pacer_{Pacer::kClients};

 private:
  Instant now_{1h};
};

TEST_F(PacerTest, ManyBusyConnectionsAreTakenInBatches) { EXPECT_GT(PauseAfter(200, 40us), 0us); }

TEST_F(PacerTest, FewConnectionsNeverWait) { EXPECT_EQ(PauseAfter(32, 5us), 0us); }

TEST_F(PacerTest, ManyQuietConnectionsNeverWait) { EXPECT_EQ(PauseAfter(2000, 500us), 0us); }

TEST_F(PacerTest, OnlyTheBusyLinksOfALargeClusterAreTakenInBatches) {
  pacer_ = Pacer(Pacer::kPeers);
  EXPECT_GT(PauseAfter(17, 50us), 0us);
  EXPECT_EQ(PauseAfter(17, 500us), 0us);
  EXPECT_EQ(PauseAfter(8, 10us), 0us);
}

TEST_F(PacerTest, TheSharedCacheIsPacedOnlyIfItBothAsksAndAnswersManyPeers) {
  pacer_ = Pacer(Pacer::kSharing);
  EXPECT_GT(PauseAfter(30, 400us), 0us);
  EXPECT_EQ(PauseAfter(30, 1ms), 0us);
  EXPECT_EQ(PauseAfter(15, 100us), 0us);
}

TEST_F(PacerTest, ThePauseIsBounded) { EXPECT_LT(PauseAfter(20'000, 2us), 1ms); }

TEST_F(PacerTest, ThePauseEndsWithTheLoad) {
  ASSERT_GT(PauseAfter(200, 40us), 0us);
  EXPECT_EQ(PauseAfter(1, 40us), 0us);
}

}  // namespace
}  // namespace varve
