#include "net/address.h"

#include <gmock/gmock.h>

#include "net/listener.h"

namespace varve {
namespace {

TEST(Address, SurvivesParsingAndPrinting) {
  for (const char* text : {"127.0.0.1:7400", "[::1]:1", "db1.example:65535"}) {
    EXPECT_EQ(ParseAddress(text)->ToString(), text);
  }
}

TEST(Address, MalformedTextIsRefused) {
  for (const char* text : {"", "7400", ":7400", "host", "host:", "host:65536", "host:-1", "host:x",
                           "::1:7400", "[]:1", "redis://host:1", "host\n:1", "host\r:1"}) {
    EXPECT_TRUE(ParseAddress(text).Is(ErrorCode::kInvalid)) << text;
  }
}

TEST(Address, OnlyThisMachinesOwnAddressesAreLoopback) {
  for (const char* host : {"127.0.0.1", "127.9.9.9", "::1", "localhost"}) {
    EXPECT_TRUE(Resolve({host, 1})->IsLoopback()) << host;
  }
  for (const char* host : {"0.0.0.0", "::", "192.0.2.1"}) {
    EXPECT_FALSE(Resolve({host, 1})->IsLoopback()) << host;
  }
}

TEST(Listener, APortInUseIsNamed) {
  const auto first = Listener::Open({"127.0.0.1", 0});
  const Address taken = (*first)->address();
  EXPECT_EQ(Listener::Open(taken).error().message,
            "cannot listen on " + taken.ToString() + ": Address already in use");
}

}  // namespace
}  // namespace varve
