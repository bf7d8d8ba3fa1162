#include "net/tcp_state.h"

#include <sys/socket.h>

#include <thread>

#include <gtest/gtest.h>

#include "net/address.h"
#include "net/descriptor.h"

namespace varve {
namespace {

TEST(Silence, GoesOnWhileThisMachineCannotSend) {
  Endpoint endpoint = *Resolve({"127.0.0.1", 0});
  const Descriptor port(socket(AF_INET, SOCK_STREAM, 0));
  const Descriptor client(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(bind(port.number(), endpoint.raw(), endpoint.size), 0);
  ASSERT_EQ(listen(port.number(), 1), 0);
  ASSERT_EQ(getsockname(port.number(), endpoint.raw(), &endpoint.size), 0);
  ASSERT_EQ(connect(client.number(), endpoint.raw(), endpoint.size), 0);
  const Descriptor server(accept(port.number(), nullptr, nullptr));

  // With no such interface there is no route, as when a link is down.
  const int interface = INT32_MAX;
  ASSERT_EQ(setsockopt(server.number(), SOL_SOCKET, SO_BINDTOIFINDEX, &interface, sizeof(int)), 0);
  ASSERT_EQ(send(server.number(), "reply", 5, MSG_NOSIGNAL), 5);
  std::this_thread::sleep_for(100ms);
  ASSERT_EQ(UnacknowledgedBytes(server.number()), 5);
  EXPECT_GE(SilenceOf(server.number()), 50ms);
}

}  // namespace
}  // namespace varve
