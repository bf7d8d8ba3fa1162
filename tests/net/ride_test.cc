#include "net/ride.h"

#include <sys/eventfd.h>

#include <future>
#include <list>
#include <thread>

#include <gmock/gmock.h>

#include "tests/net/test_network.h"

namespace varve {
namespace {

// No limit is reached unless a test lowers it.
constexpr Ride::Limits kNoLimits{
    .longest_wait = 1h, .watch_interval = 1h, .longest_burst = 1h, .rest = 1h};

std::thread::id ThreadOf(EventLoop& loop) {
  return loop.Call([] { return std::this_thread::get_id(); });
}

class RideTest : public NetworkTest {
 public:
  ~RideTest() override {
    rider_.Stop();
    carrier_.Stop();
  }

 protected:
  void Start(Ride::Limits limits) {
    ride_.emplace(rider_, carrier_, limits);
    rider_.Start("rider");
    carrier_.Start("carrier");
    own_thread_ = ThreadOf(rider_);
    carriers_thread_ = ThreadOf(carrier_);
    Allow(true);
  }

  void Allow(bool allowed) {
    rider_.Call([&] { ride_->Allow(allowed); });
  }

  bool MovesTo(std::thread::id thread) {
    return RunUntil([&] { return ThreadOf(rider_) == thread; });
  }

  EventLoop rider_;
  EventLoop carrier_;
  std::optional<Ride> ride_;
  std::thread::id own_thread_;
  std::thread::id carriers_thread_;
};

TEST_F(RideTest, ALoopRidesOnlyWhileItIsAllowedTo) {
  Start(kNoLimits);
  for (int i = 0; i < 3; ++i) {
    ASSERT_TRUE(MovesTo(carriers_thread_));
    EXPECT_EQ(rider_.Call([] { return &Executor::Current(); }), &rider_);
    Allow(false);
    ASSERT_TRUE(MovesTo(own_thread_));
    Allow(true);
  }
}

TEST_F(RideTest, TheRidersTimersWakeASleepingCarrier) {
  Start(kNoLimits);
  ASSERT_TRUE(MovesTo(carriers_thread_));
  std::promise<std::thread::id> fired;
  rider_.Call(
      [&] { rider_.PostAt(Now() + 5ms, [&] { fired.set_value(std::this_thread::get_id()); }); });
  EXPECT_EQ(fired.get_future().get(), carriers_thread_);
}

TEST_F(RideTest, PostsGoBackAndForthWithNoOtherEvent) {
  Start(kNoLimits);
  ASSERT_TRUE(MovesTo(carriers_thread_));
  std::promise<void> done;
  std::function<void(int)> pass = [&](int left) {
    if (left == 0) return done.set_value();
    (left % 2 == 0 ? rider_ : carrier_).Post([&pass, left] { pass(left - 1); });
  };
  pass(1000);
  EXPECT_EQ(done.get_future().wait_for(60s), std::future_status::ready);
  ThreadOf(carrier_);  // The last callback has returned.
}

TEST_F(RideTest, StreamsAndPostsKeepTheirOrderAcrossManyMoves) {
  Start(kNoLimits);
  Recorder receiver;
  std::unique_ptr<Listener> listener = Listen();
  rider_.Call([&] {
    listener->Start([&](Descriptor socket) {
      receiver.stream = std::make_unique<Stream>(receiver, std::move(socket), nullptr);
    });
  });
  Recorder sender;
  sender.stream = std::make_unique<Stream>(sender, listener->address(), nullptr);

  constexpr size_t kPieces = 200;
  constexpr size_t kPieceBytes = 1000;
  const std::string bytes = Pattern(kPieces * kPieceBytes);
  size_t posts = 0;
  for (size_t i = 0; i < kPieces; ++i) {
    sender.stream->Write(std::string_view(bytes).substr(i * kPieceBytes, kPieceBytes));
    rider_.Post([&posts, i] { EXPECT_EQ(posts++, i); });
    Allow(i % 2 == 1);
    RunTurns(1);
  }
  ASSERT_TRUE(MovesTo(carriers_thread_));
  sender.stream->Write("end");
  EXPECT_TRUE(
      RunUntil([&] { return rider_.Call([&] { return receiver.received == bytes + "end"; }); }));
  rider_.Call([&] {
    receiver.stream.reset();
    listener.reset();
  });
}

TEST_F(RideTest, TheRiderLeavesACarrierThatIsStuckAndComesBackLater) {
  Start({.longest_wait = 20ms, .watch_interval = 1ms, .longest_burst = 1h, .rest = 1ms});
  ASSERT_TRUE(MovesTo(carriers_thread_));
  std::promise<void> stuck;
  std::promise<void> freed;
  carrier_.Post([&] {
    stuck.set_value();
    freed.get_future().wait();
  });
  stuck.get_future().wait();
  EXPECT_EQ(ThreadOf(rider_), own_thread_);
  freed.set_value();
  EXPECT_TRUE(MovesTo(carriers_thread_));
}

// With many of these, a loop pauses between its polls.
struct AlwaysReady : Pollable {
  AlwaysReady() { Attach(Descriptor(eventfd(1, EFD_CLOEXEC)), EPOLLIN); }
  void OnReady(uint32_t /*events*/) override {}
};

TEST_F(RideTest, TheRiderLeavesACarrierThatIsStuckInAPostThatEndedItsPause) {
  Start({.longest_wait = 20ms, .watch_interval = 1ms, .longest_burst = 1h, .rest = 1ms});
  std::list<AlwaysReady> busy;
  carrier_.Call([&] { busy.resize(100); });
  for (int round = 0; round < 5 && !HasFailure(); ++round) {
    EXPECT_TRUE(MovesTo(carriers_thread_));
    std::this_thread::sleep_for(120ms);  // Two of the pacer's windows.
    carrier_.Call([&] {
      const auto ran = std::make_shared<std::promise<void>>();
      const std::future<void> done = ran->get_future();
      rider_.Post([ran] { ran->set_value(); });
      EXPECT_EQ(done.wait_for(20s), std::future_status::ready);
    });
  }
  carrier_.Call([&] { busy.clear(); });
}

TEST_F(RideTest, TheRiderLeavesAfterALongTurnOfTheCarrier) {
  Start({.longest_wait = 300ms, .watch_interval = 1h, .longest_burst = 1h, .rest = 1h});
  ASSERT_TRUE(MovesTo(carriers_thread_));
  carrier_.Call([] { std::this_thread::sleep_for(301ms); });
  EXPECT_EQ(ThreadOf(rider_), own_thread_);
}

TEST_F(RideTest, ACarrierThatSleepsIsNotStuck) {
  Start({.longest_wait = 300ms, .watch_interval = 1ms, .longest_burst = 1h, .rest = 1h});
  ASSERT_TRUE(MovesTo(carriers_thread_));
  std::this_thread::sleep_for(400ms);
  EXPECT_EQ(ThreadOf(rider_), carriers_thread_);
}

TEST_F(RideTest, HeavyWorkGoesBackToTheRidersOwnThread) {
  Start({.longest_wait = 1h, .watch_interval = 1h, .longest_burst = 200ms, .rest = 1h});
  ASSERT_TRUE(MovesTo(carriers_thread_));
  EXPECT_TRUE(RunUntil([&] {
    rider_.Post([] { std::this_thread::sleep_for(20ms); });
    return ThreadOf(rider_) == own_thread_;
  }));
}

TEST_F(RideTest, TheCarrierMayStopFirst) {
  Start({});
  ASSERT_TRUE(MovesTo(carriers_thread_));
  carrier_.Stop();
  EXPECT_EQ(ThreadOf(rider_), own_thread_);
}

}  // namespace
}  // namespace varve
