#include "bench/floor/floor.h"

#include <gmock/gmock.h>

#include "base/async.h"
#include "bench/workload/dataset.h"
#include "client/scan.h"

namespace varve::bench {
namespace {

class Floor : public testing::Test {
 protected:
  // Runs `test` beside a floor server, with its address.
  static void WithServer(const std::function<Task<>(std::string)>& test) { RunTask(Beside(test)); }

  static Task<> Beside(std::function<Task<>(std::string)> test) {
    auto listener = *Listener::Open({"127.0.0.1", 0});
    const std::string address = listener->address().ToString();
    TaskScope serving;
    serving.Spawn(ServeReplies(std::move(listener), 2, FloorResponders("floor")));
    co_await test(address);
  }
};

// All are asked for at once, so the documents are far more than the server will hold unsent.
Task<double> MeanValueBytes(std::string address, Dataset dataset) {
  client::Connection connection(std::move(address), {});
  double bytes = 0;
  for (uint64_t key = 0; key < dataset.size(); ++key) {
    const std::string name = dataset.Key(key);
    const std::array<std::string_view, 3> words{"GETAT", "77", name};
    connection.Send(words, [&](const Result<std::string_view>& reply) {
      client::ReplyReader reader(*reply);
      reader.ExpectArray(2);
      EXPECT_EQ(reader.Integer(), 77);
      reader.ExpectArray(1);
      reader.ExpectArray(2);
      bytes += static_cast<double>(reader.Text().size());
      reader.Integer();
      EXPECT_TRUE(reader.Finish().ok());
    });
  }
  EXPECT_TRUE((co_await connection.Call({"PING"})).ok());
  co_return bytes / static_cast<double>(dataset.size());
}

TEST_F(Floor, RepliesHaveANodesShapeAndSizes) {
  WithServer([](std::string address) -> Task<> {
    EXPECT_NEAR(co_await MeanValueBytes(address, {Dataset::Kind::kShipments, 4000, 0}), 600, 15);
    EXPECT_NEAR(co_await MeanValueBytes(address, {Dataset::Kind::kDocuments, 4000, 0}), 75e3, 8e3);
  });
}

TEST_F(Floor, ScanGivesEachKeyInItsBoundsOnce) {
  WithServer([](std::string address) -> Task<> {
    const Dataset rows(Dataset::Kind::kShipments, 1000, 0);
    client::Client client({address}, {});
    client::Scan scan(client, {77}, {.from = rows.Key(5), .before = rows.Key(99), .page_rows = 10});
    uint64_t next = 5;
    while (!scan.done()) {
      const client::Page page = *co_await scan.Next();
      EXPECT_LE(page.rows.size(), 10);
      for (const client::Row& row : page.rows) EXPECT_EQ(row.key, rows.Key(next++));
    }
    EXPECT_EQ(next, 99);
  });
}

TEST_F(Floor, RefusesOtherRequestsAndClosesAConnectionThatSendsAnEmptyOne) {
  WithServer([](std::string address) -> Task<> {
    client::Connection connection(address, {});
    for (const char* command : {"GETAT", "RANGE", "FLUSHALL"}) {
      EXPECT_TRUE((co_await connection.Call({command})).Is(ErrorCode::kInvalid));
    }
    EXPECT_TRUE((co_await connection.Call({})).Is(ErrorCode::kUnknown));
    EXPECT_TRUE((co_await connection.Call({"PING"})).ok());
  });
}

}  // namespace
}  // namespace varve::bench
