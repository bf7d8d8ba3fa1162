#include "net/congestion_control.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <string>

#include <gtest/gtest.h>

#include "net/descriptor.h"

namespace varve {
namespace {

class CongestionControlTest : public testing::Test {
 protected:
  bool Use(std::string_view name) {
    return setsockopt(socket_.number(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
  }

  // Gives the algorithm that the socket then uses.
  std::string After(Duration wait, Duration least, Duration smoothed) {
    control_.OnRoundTrip(socket_.number(), {least, smoothed}, now_ += wait);
    std::array<char, 32> name{};
    socklen_t size = name.size() - 1;
    getsockopt(socket_.number(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
    return name.data();
  }

  const Descriptor socket_{socket(AF_INET, SOCK_STREAM, 0)};
  CongestionControl control_;
  Instant now_;
};

TEST_F(CongestionControlTest, LeavesBbrOnlyWhileRoundTripsQueue) {
  if (!Use("bbr")) GTEST_SKIP() << "this kernel does not offer BBR";
  EXPECT_EQ(After(1s, 1ms, 13ms), "bbr") << "busy";
  EXPECT_EQ(After(1s, 70ms, 100ms), "bbr") << "distant";
  EXPECT_EQ(After(1s, 1ms, 120ms), "reno");
  EXPECT_EQ(After(5s, 1ms, 120ms), "reno");
  EXPECT_EQ(After(500ms, 1ms, 2ms), "reno");
  EXPECT_EQ(After(500ms, 1ms, 2ms), "bbr");
}

TEST_F(CongestionControlTest, KeepsAnotherChoice) {
  ASSERT_TRUE(Use("reno"));
  EXPECT_EQ(After(1s, 1ms, 120ms), "reno");
  EXPECT_EQ(After(5s, 1ms, 2ms), "reno");
}

}  // namespace
}  // namespace varve
