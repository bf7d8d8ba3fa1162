// How many connections a store's client opens while its requests are being overtaken by copies.
#include <future>
#include <set>

#include "tests/store/s3_servers.h"

namespace varve {
namespace {

using Response = MockS3::Response;

// Hedges after a short and steady wait, and has the credit for every hedge that a test needs. It
// does not take a pause of this process for a silent address, and so drop all its connections.
BlockingStore Connect() {
  return BlockingStore({.url = "s3://bucket/p",
                        .tuning = {.piece_threads = 1,
                                   .hedge = {.first_guess = 1ms, .most_saved = 10'000},
                                   .silence = 1h}});
}

// Holds back the answer to the first request for each name, until `request` has returned.
size_t ConnectionsForOvertaken(int rounds,
                               const std::function<bool(BlockingStore&, std::string)>& request) {
  std::mutex mutex;
  std::shared_future<void> overtaken;
  std::set<std::string> seen;
  const MockS3 server([&](const MockS3::Request& sent) {
    const std::lock_guard lock(mutex);
    Response response;
    if (seen.insert(sent.target).second) response.after = overtaken;
    return response;
  });
  BlockingStore store = Connect();
  for (int round = 0; round < rounds; ++round) {
    std::promise<void> returned;
    {
      const std::lock_guard lock(mutex);
      overtaken = returned.get_future();
    }
    EXPECT_TRUE(request(store, std::to_string(round)));
    returned.set_value();
  }
  return server.connections();
}

TEST(S3Connections, OutliveAGetThatIsOvertaken) {
  const auto get = [](BlockingStore& store, const std::string& name) {
    return store.Get(name, {.size = 5}).ok();
  };
  EXPECT_LT(ConnectionsForOvertaken(40, get), 20);
}

TEST(S3Connections, OutliveACreateOfTheLogThatIsOvertaken) {
  const auto create = [](BlockingStore& store, const std::string& name) {
    return store.Create(name, "record").ok();
  };
  EXPECT_LT(ConnectionsForOvertaken(40, create), 20);
}

// As when a server's queue of new connections is not being served. A get that is sent on one waits
// there, and its copy is answered on an old one.
TEST(S3Connections, DoNotFloodAStoreThatAnswersOnlyOnOldOnes) {
  constexpr size_t kServed = 24;
  // The mock has a thread for each connection.
  const MockS3 server([served = std::set<std::thread::id>()](const MockS3::Request&) mutable {
    if (served.size() < kServed) served.insert(std::this_thread::get_id());
    if (!served.contains(std::this_thread::get_id())) return Response{Response::kStall};
    const auto far_away = [] { std::this_thread::sleep_for(10ms); };
    return Response{.body = "bytes", .after = std::async(std::launch::deferred, far_away)};
  });
  BlockingStore store = Connect();
  std::vector<Future<Result<Bytes>>> gets;
  while (gets.size() < 3000) gets.push_back(store.async().Get("table", {.size = 5}));
  for (auto& get : gets) ASSERT_TRUE(store.Wait(std::move(get)).ok());
  EXPECT_LT(server.connections(), 600);
}

}  // namespace
}  // namespace varve
