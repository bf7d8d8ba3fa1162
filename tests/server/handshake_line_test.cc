#include "server/connection/handshake_line.h"

#include <sys/socket.h>

#include <array>
#include <thread>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace varve::resp {
namespace {

using testing::ElementsAre;

// Clients are numbered from 1. One that is found gone is noted as its negative.
class Crowd {
 public:
  void Arrive(int count) {
    for (int i = 0; i < count; ++i) {
      std::array<int, 2> ends{};
      ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
      clients_.emplace_back(ends[0]);
      ASSERT_EQ(write(ends[0], "h", 1), 1);
      const int number = static_cast<int>(clients_.size());
      line_.Join(Descriptor(ends[1]), [this, number](Descriptor socket, Duration /*waited*/) {
        order_.push_back(socket.valid() ? number : -number);
      });
    }
  }
  void Close(int number) { clients_[number - 1] = Descriptor(); }
  Task<std::vector<int>> Order() {
    while (order_.size() < clients_.size()) co_await Sleep(1ms);
    co_return order_;
  }

 private:
  HandshakeLine line_;
  std::vector<Descriptor> clients_;
  std::vector<int> order_;
};

// Keeps the loop from running, as a backlog of handshakes would.
void Occupy(Duration length) {
  for (const Instant until = Now() + length; Now() < until;) std::this_thread::yield();
}

Task<std::vector<int>> AfterAJam(int clients, std::vector<int> leavers) {
  Crowd crowd;
  crowd.Arrive(clients);
  Occupy(101ms);
  for (const int number : leavers) crowd.Close(number);
  co_return co_await crowd.Order();
}

TEST(HandshakeLine, LetsTheNewestInFirstWhenItIsLong) {
  EXPECT_THAT(EventLoop().Run(AfterAJam(6, {})), ElementsAre(6, 5, 4, 3, 2, 1));
}

TEST(HandshakeLine, LetsNoClientInThatClosedWhileItWaited) {
  const std::vector<int> order = EventLoop().Run(AfterAJam(40, {1, 2}));
  EXPECT_THAT(order, testing::IsSupersetOf({-1, -2, 3, 40}));
  EXPECT_EQ(order.size(), 40);
}

}  // namespace
}  // namespace varve::resp
