#include "net/tcp_state.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <string>
#include <thread>

#include <gtest/gtest.h>

#include "net/address.h"
#include "net/descriptor.h"

#include "base/limits.h"

namespace varve {
namespace {

class Silence : public testing::Test {
 protected:
  void SetUp() override {
    Endpoint endpoint = *Resolve({"127.0.0.1", 0});
    const Descriptor port(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(bind(port.number(), endpoint.raw(), endpoint.size), 0);
    ASSERT_EQ(listen(port.number(), 1), 0);
    ASSERT_EQ(getsockname(port.number(), endpoint.raw(), &endpoint.size), 0);
    const int segment = 1400;  // As on Ethernet. Beside loopback's, every small window is shut.
    ASSERT_EQ(setsockopt(client_.number(), IPPROTO_TCP, TCP_MAXSEG, &segment, sizeof(int)), 0);
    ASSERT_EQ(connect(client_.number(), endpoint.raw(), endpoint.size), 0);
    server_ = Descriptor(accept(port.number(), nullptr, nullptr));
  }

  Descriptor client_{socket(AF_INET, SOCK_STREAM, 0)};
  Descriptor server_;
};

TEST_F(Silence, IsNotHeldAgainstAReaderThatHasRested) {
  // A buffer that shrinks after the handshake drops bytes that its window had allowed.
  const int size = 4096;
  ASSERT_EQ(setsockopt(client_.number(), SOL_SOCKET, SO_RCVBUF, &size, sizeof(size)), 0);
  std::string bytes(1 << 20, 'x');
  ASSERT_GT(send(server_.number(), bytes.data(), bytes.size(), MSG_DONTWAIT), 0);
  std::this_thread::sleep_for(8s);  // The next resend is then seconds away.
  ASSERT_GT(recv(client_.number(), bytes.data(), bytes.size(), 0), 0);
  std::this_thread::sleep_for(kMissedProbe + 200ms);
  EXPECT_LT(SilenceOf(server_.number()), kMissedProbe);
}

TEST_F(Silence, GoesOnWhileThisMachineCannotSend) {
  // With no such interface there is no route, as when a link is down.
  const int interface = INT32_MAX;
  ASSERT_EQ(setsockopt(server_.number(), SOL_SOCKET, SO_BINDTOIFINDEX, &interface, sizeof(int)), 0);
  ASSERT_EQ(send(server_.number(), "reply", 5, MSG_NOSIGNAL), 5);
  std::this_thread::sleep_for(100ms);
  ASSERT_EQ(UnacknowledgedBytes(server_.number()), 5);
  EXPECT_GE(SilenceOf(server_.number()), 50ms);
}

// A window that shut on bytes in flight is open again, and their timer is still backed off.
tcp_info BackedOff(uint8_t resends, uint32_t since_sent_ms, uint32_t since_packet_ms) {
  tcp_info info{};
  info.tcpi_snd_wnd = 4096;
  info.tcpi_snd_mss = 1400;
  info.tcpi_unacked = 5;
  info.tcpi_backoff = 5 + resends;
  info.tcpi_retransmits = resends;
  info.tcpi_last_data_sent = since_sent_ms;
  info.tcpi_last_ack_recv = since_packet_ms;
  info.tcpi_last_data_recv = 60'000;
  return info;
}

TEST(BackedOffSilence, DoesNotStartBeforeTheFirstResend) {
  EXPECT_EQ(SilenceOf(BackedOff(0, 7000, 7000)), 0s);
  EXPECT_EQ(SilenceOf(BackedOff(0, 6996, 7000)), 0s);
}

TEST(BackedOffSilence, DoesNotStartWithAnAnsweredResend) {
  EXPECT_EQ(SilenceOf(BackedOff(1, 7000, 7000)), 0s);
  EXPECT_EQ(SilenceOf(BackedOff(1, 7004, 7000)), 0s);
}

TEST(BackedOffSilence, RunsFromAnUnansweredResend) {
  EXPECT_EQ(SilenceOf(BackedOff(1, 7000, 20'000)), 7s);
}

TEST(BackedOffSilence, RunsFromTheLastPacketAfterThreeResendsThatFoundNoRoute) {
  EXPECT_EQ(SilenceOf(BackedOff(3, 30'000, 20'000)), 20s);
}

}  // namespace
}  // namespace varve
