#include "net/spare_time.h"

#include <sched.h>
#include <sys/resource.h>

#include <future>
#include <thread>

#include <gtest/gtest.h>

#include "tests/net/test_network.h"

namespace varve {
namespace {

class SpareTimeTest : public NetworkTest {
 protected:
  // False if this process has no right to take a thread out of SCHED_IDLE.
  bool Start(SpareTime::Limits limits) {
    bulk_.Start("bulk", 5, &spare_time_.emplace(limits));
    thread_ = bulk_.Call(gettid);
    return spare_time_->permitted();
  }

  int PolicyAtWork() {
    return bulk_.Call([] { return sched_getscheduler(0); });
  }

  bool GetsUsualPolicy() {
    return RunUntil([this] { return sched_getscheduler(thread_) == SCHED_OTHER; });
  }

  // Makes the thread get no time in the middle of a turn, until the watcher has acted.
  void Starve() {
    std::promise<void> began;
    std::promise<void> freed;
    bulk_.Post([&began, until = freed.get_future()] {
      began.set_value();
      until.wait();
    });
    began.get_future().wait();
    EXPECT_TRUE(GetsUsualPolicy());
    freed.set_value();
    PolicyAtWork();
  }

  std::optional<SpareTime> spare_time_;
  EventLoop bulk_;
  pid_t thread_ = 0;
};

TEST_F(SpareTimeTest, ALoopGivesWayOnlyWhileItWorksAndOnlyIfThatCanBeUndone) {
  const bool permitted = Start({.watch_interval = 1h});
  for (int i = 0; i < 3; ++i) {
    EXPECT_EQ(PolicyAtWork(), permitted ? SCHED_IDLE : SCHED_OTHER);
    EXPECT_TRUE(GetsUsualPolicy());
  }
  EXPECT_EQ(getpriority(PRIO_PROCESS, thread_), std::min(getpriority(PRIO_PROCESS, 0) + 5, 19));
}

TEST_F(SpareTimeTest, AThreadThatStarvesKeepsItsUsualPriorityThroughTheRespite) {
  if (!Start({.watch_interval = 1ms, .respite = 1h})) GTEST_SKIP() << "needs CAP_SYS_NICE";
  Starve();
  EXPECT_EQ(PolicyAtWork(), SCHED_OTHER);
}

TEST_F(SpareTimeTest, AThreadGivesWayAgainAfterTheRespiteAndIsStillWatched) {
  if (!Start({.watch_interval = 1ms, .respite = 5ms})) GTEST_SKIP() << "needs CAP_SYS_NICE";
  for (int i = 0; i < 3; ++i) {
    Starve();
    EXPECT_TRUE(RunUntil([this] { return PolicyAtWork() == SCHED_IDLE; }));
  }
}

}  // namespace
}  // namespace varve
