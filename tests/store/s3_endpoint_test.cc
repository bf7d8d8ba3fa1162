// An S3 host with several addresses, and a resolver that may hang.

#include <boost/asio/ip/tcp.hpp>

#include "store/s3/endpoint.h"
#include "tests/store/fake_resolver.h"
#include "tests/store/s3_servers.h"

namespace varve {
namespace {

using boost::asio::ip::tcp;
using Clock = std::chrono::steady_clock;
using Response = MockS3::Response;

constexpr const char* kFirst = "127.0.0.2";
constexpr const char* kHealthy = "127.0.0.1";

class S3Endpoint : public testing::Test {
 protected:
  // The first address's server, which gives `first_status_`.
  MockS3 FirstServer() {
    return MockS3([this](const MockS3::Request&) { return Response{first_status_, "first"}; },
                  kFirst, healthy_.port());
  }

  BlockingStore Connect() const {
    const Variable url("AWS_ENDPOINT_URL",
                       fmt::format("http://{}:{}", FakeResolver::kName, healthy_.port()));
    return BlockingStore({.url = "s3://bucket"});
  }

  // Many at once, as each uses another of the pool's connections.
  static void ExpectAnswers(BlockingStore& store, std::string_view text) {
    std::vector<Future<Result<Bytes>>> gets;
    while (gets.size() < 30) gets.push_back(store.async().Get("a", {.lane = Lane::kLog}));
    for (auto& get : gets) {
      const Result<Bytes> got = store.Wait(std::move(get));
      EXPECT_EQ(got.ok() ? got->view() : got.error().message, text);
    }
  }

  // libcurl would wait 10 s on a silent connection, and 1.5 s each time that it made a new one.
  static void ExpectMoveToHealthyAddress(BlockingStore& store) {
    const Instant began = Clock::now();
    ExpectAnswers(store, "healthy");
    const Instant moved = Clock::now();
    EXPECT_LT(moved - began, 9s);
    EXPECT_EQ(store.Text("a", {.lane = Lane::kBulk}), "healthy");
    EXPECT_LT(Clock::now() - moved, 1400ms) << "every lane has moved";
  }

  const FakeResolver resolver_{std::vector<std::string>{kFirst, kHealthy}};
  std::atomic<int> first_status_ = 200;
  const MockS3 healthy_{[](const MockS3::Request&) { return Response{200, "healthy"}; }};
};

TEST_F(S3Endpoint, AddressThatIgnoresNewConnectionsIsLeft) {
  // Once its backlog is full, the kernel drops further attempts to connect.
  boost::asio::io_context context;
  const tcp::endpoint address(boost::asio::ip::make_address(kFirst), healthy_.port());
  tcp::acceptor black_hole(context, address);
  black_hole.listen(0);
  tcp::socket filler(context);
  filler.connect(address);

  BlockingStore store = Connect();
  ExpectMoveToHealthyAddress(store);
}

TEST_F(S3Endpoint, AddressWhoseConnectionsGoSilentIsLeft) {
  const MockS3 first = FirstServer();
  BlockingStore store = Connect();
  ExpectAnswers(store, "first");
  ASSERT_EQ(store.Text("a", {.lane = Lane::kBulk}), "first");
  first_status_ = Response::kStall;
  ExpectMoveToHealthyAddress(store);
}

TEST_F(S3Endpoint, AddressThatHangsUpIsLeft) {
  const MockS3 first = FirstServer();
  BlockingStore store = Connect();
  first_status_ = Response::kHangUp;
  EXPECT_EQ(store.Text("a", {.lane = Lane::kBulk}), "healthy");
}

TEST_F(S3Endpoint, SilenceFindsAnAddressThatWasListedLater) {
  FakeResolver::Answer({kFirst});
  const MockS3 first = FirstServer();
  BlockingStore store = Connect();
  ExpectAnswers(store, "first");
  FakeResolver::Answer({kHealthy});
  first_status_ = Response::kStall;
  ExpectMoveToHealthyAddress(store);
}

// libcurl finds an address by itself meanwhile, and that may be another.
TEST_F(S3Endpoint, SilenceEndsConnectionsThatPrecededTheFirstLookup) {
  FakeResolver::Hang();
  const auto endpoint = std::make_shared<Endpoint>(fmt::format("http://{}", FakeResolver::kName));
  const auto route = [&] { return endpoint->CurrentRoute(Clock::now()); };
  const uint64_t before_lookup = route().number;
  FakeResolver::Answer({kHealthy});
  ASSERT_TRUE(Eventually([&] { return !route().addresses.empty(); }));

  endpoint->LeaveIfSilent(Clock::now(), Clock::now());
  const uint64_t after_silence = route().number;
  EXPECT_NE(after_silence, before_lookup);
  endpoint->LeaveIfSilent(Clock::now(), Clock::now());
  EXPECT_EQ(route().number, after_silence) << "there is no other address to try";
}

TEST_F(S3Endpoint, AnotherSampleOfManyAddressesEndsNoConnection) {
  const auto endpoint = std::make_shared<Endpoint>(fmt::format("http://{}", FakeResolver::kName));
  Instant now = Clock::now();
  const auto route_after = [&](const std::vector<std::string>& answer) {
    FakeResolver::Answer(answer);
    now += 2min;
    EXPECT_TRUE(
        Eventually([&] { return endpoint->CurrentRoute(now).addresses.ends_with(answer.back()); }));
    return endpoint->route_number();
  };
  const uint64_t first = route_after({"127.0.0.3", "127.0.0.4"});
  EXPECT_EQ(route_after({"127.0.0.5", "127.0.0.6"}), first);
  EXPECT_NE(route_after({"127.0.0.7"}), first);
}

TEST_F(S3Endpoint, LookupThatHangsHoldsUpNoNewConnection) {
  FakeResolver::Answer({kHealthy});
  BlockingStore store = Connect();
  ExpectAnswers(store, "healthy");
  FakeResolver::Hang();
  auto got = store.async().Get("a", {.lane = Lane::kBulk});
  EXPECT_TRUE(Eventually([&] { return got.ready(); }));
  FakeResolver::Answer({kHealthy});
  EXPECT_EQ(Message(store.Wait(std::move(got))), "OK");
}

TEST_F(S3Endpoint, FirstLookupThatHangsFreezesNoThread) {
  FakeResolver::Hang();
  BlockingStore store = Connect();
  // Its copies give up on their lookups, and it can only be tried again if the thread goes on.
  const uint64_t retries = CounterTotal("store_retries");
  auto got = store.async().Get("a", {.lane = Lane::kLog});
  EXPECT_TRUE(Eventually([&] { return CounterTotal("store_retries") > retries; }));
  FakeResolver::Answer({kHealthy});
  EXPECT_EQ(Message(store.Wait(std::move(got))), "OK");
}

}  // namespace
}  // namespace varve
