#include "client/client.h"

#include <sys/socket.h>

#include <array>
#include <list>
#include <set>
#include <thread>

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "base/limits.h"
#include "client/pin.h"
#include "client/scan.h"
#include "net/listener.h"
#include "net/login.h"

namespace varve::client {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kHangUp = "hang up";
constexpr const char* kChallenge = "+challenge\r\n";
constexpr const char* kProve = "prove the password 'secret'";
constexpr const char* kStaySilent = "";

// Answers each request with its set answer or else the next reply of its script, and notes what it
// was asked.
class ScriptedNode {
 public:
  explicit ScriptedNode(std::deque<std::string> script,
                        std::map<std::string, std::string> answers = {})
      : script_(std::move(script)),
        answers_(std::move(answers)),
        listener_(*Listener::Open({"127.0.0.1", 0})) {
    listener_->Start([this](Descriptor socket) { peers_.emplace_back(*this, std::move(socket)); });
  }

  std::string address() const { return listener_->address().ToString(); }
  const std::vector<std::string>& requests() const { return requests_; }
  std::vector<std::string> pages() const {
    std::vector<std::string> pages = requests_;
    std::erase_if(pages, [](const std::string& request) { return !request.starts_with("RANGE"); });
    return pages;
  }
  size_t pin_tokens() const { return pin_tokens_.size(); }
  size_t connections() const { return peers_.size(); }
  void SayOnFirstConnection(std::string_view reply) { peers_.front().stream.Write(reply); }

 private:
  struct Peer : Stream::Handler {
    Peer(ScriptedNode& owner, Descriptor socket) : node(owner), stream(*this, std::move(socket)) {}

    void OnClose(const Error& /*reason*/) override {}
    void OnData(std::string_view bytes) override {
      input += bytes;
      while (const size_t size = *framer.Measure(input)) {
        node.Answer(std::string_view(input).substr(0, size), stream);
        input.erase(0, size);
      }
    }

    ScriptedNode& node;
    Stream stream;
    ReplyFramer framer;
    std::string input;
  };

  void Answer(std::string_view request, Stream& stream) {
    ReplyReader reader(request);
    std::vector<std::string> words(reader.Array());
    for (std::string& word : words) word = reader.Text();
    if (words[0] == "PIN" && words.size() == 5) pin_tokens_.insert(std::exchange(words[4], "t"));
    requests_.push_back(absl::StrJoin(words, " "));
    if (answers_.contains(requests_.back())) script_.push_front(answers_[requests_.back()]);
    ASSERT_FALSE(script_.empty()) << requests_.back();
    if (script_.front() == kHangUp) {
      stream.Close();
    } else if (script_.front() == kProve) {
      const LoginTerms terms{"challenge", words.at(1), words.at(2)};
      stream.Write(fmt::format("+{}\r\n", terms.NodeProof("secret")));
    } else {
      stream.Write(script_.front());
    }
    script_.pop_front();
  }

  std::deque<std::string> script_;
  std::map<std::string, std::string> answers_;
  std::vector<std::string> requests_;  // With "t" for a pin's token.
  std::set<std::string> pin_tokens_;
  std::unique_ptr<Listener> listener_;
  std::list<Peer> peers_;
};

class ClientTest : public testing::Test {
 protected:
  template <typename T>
  T Await(Task<T> task) {
    return loop_.Run(std::move(task));
  }
  template <typename T>
  T Await(Future<T> future) {
    return Await(
        [](Future<T> awaited) -> Task<T> { co_return co_await awaited; }(std::move(future)));
  }
  static std::string ClosedAddress() { return ScriptedNode({}).address(); }

  EventLoop loop_;
  Executor::Enter enter_{loop_};
};

TEST_F(ClientTest, PipelinedRequestsAreAnsweredInOrderWhateverTheirSize) {
  const std::string large(3 * kMiB, 'v');
  const ScriptedNode node(
      {":1\r\n", fmt::format("${}\r\n{}\r\n", large.size(), large), "-NOPIN 7\r\n"});
  Connection connection(node.address(), {});
  auto first = connection.Call({"NOW"});
  auto second = connection.Call({"GET", "k"});
  EXPECT_TRUE(Await(connection.Call({"REPIN", "7", "1"})).Is(ErrorCode::kNoPin));
  EXPECT_EQ(*ParseInteger(first.Take()->view()), 1);
  EXPECT_TRUE(*ParseText(second.Take()->view()) == large);
}

TEST_F(ClientTest, BrokenConnectionLeavesARequestInDoubtAndLogsInAgain) {
  const ScriptedNode node({kChallenge, kProve, kHangUp, kChallenge, kProve, ":2\r\n"});
  Connection connection(node.address(), {.password = "secret"});
  EXPECT_TRUE(Await(connection.Call({"INCR", "k"})).Is(ErrorCode::kUnknown));
  EXPECT_TRUE(Await(connection.Call({"NOW"})).ok());
  const auto proof = testing::MatchesRegex("LOGIN [0-9a-f]{64}  [0-9a-f]{64}");
  EXPECT_THAT(node.requests(), ElementsAre("LOGIN", proof, "INCR k", "LOGIN", proof, "NOW"));
}

TEST_F(ClientTest, NoRequestGoesToWhatCannotProveThePassword) {
  const ScriptedNode node({kChallenge, "+OK\r\n"});
  Connection connection(node.address(), {.password = "secret"});
  EXPECT_TRUE(Await(connection.Call({"INCR", "k"})).Is(ErrorCode::kUnavailable));
  EXPECT_THAT(node.requests(), testing::Each(testing::StartsWith("LOGIN")));
}

TEST_F(ClientTest, AnswerFromAnotherClusterIsNeverTaken) {
  const ScriptedNode node(
      {"+varve_cluster_id:0a\r\n", ":1\r\n", kHangUp, "+varve_cluster_id:0b\r\n", ":2\r\n"});
  Connection connection(node.address(), {.cluster_id = "0a"});
  EXPECT_TRUE(Await(connection.Call({"NOW"})).ok());
  EXPECT_TRUE(Await(connection.Call({"NOW"})).Is(ErrorCode::kUnknown));
  EXPECT_THAT(Await(connection.Call({"NOW"})).error().message, HasSubstr("another cluster"));
}

TEST_F(ClientTest, WriteThatWasGivenUpIsNotLeftForTheKernelToDeliver) {
  const Promise<Done> accepted;
  Descriptor unread;
  const auto listener = *Listener::Open({"127.0.0.1", 0});
  listener->Start([&](Descriptor socket) {
    unread = std::move(socket);
    accepted.Set({});
  });
  Connection connection(listener->address().ToString(), {});
  // The first is small, or a slow build would give it up before the connection is open.
  auto small = connection.Call({"PUT", "k", "v"}, 1s);
  Await(accepted.future());
  auto large = connection.Call({"PUT", "k", std::string(16 * kMiB, 'v')});
  ASSERT_TRUE(Await(std::move(small)).Is(ErrorCode::kUnknown));
  ASSERT_TRUE(Await(std::move(large)).Is(ErrorCode::kUnknown));

  pollfd reset{.fd = unread.number()};
  EXPECT_EQ(poll(&reset, 1, 10'000), 1);
}

TEST_F(ClientTest, RequestThatNeverLeftIsNotInDoubt) {
  const std::string address = ClosedAddress();
  Connection connection(address, {});
  const Error error = Await(connection.Call({"INCR", "k"})).error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_THAT(error.message, HasSubstr(address));
}

TEST_F(ClientTest, SilentNodeTimesOut) {
  const ScriptedNode node({kStaySilent});
  Connection connection(node.address(), {});
  EXPECT_THAT(Await(connection.Call({"NOW"}, 50ms)).error().message,
              HasSubstr("no answer within 50ms"));
}

TEST_F(ClientTest, NodeThatAnswersElsewhereIsWaitedForButNotForEver) {
  const ScriptedNode node({kStaySilent}, {{"PING", "+PONG\r\n"}});
  Connection connection(node.address(), {});
  const Instant start = Now();
  auto page = connection.Call({"RANGE", "9"}, 2s);
  connection.AllowWork(500ms);
  EXPECT_TRUE(Await(std::move(page)).Is(ErrorCode::kUnknown));
  EXPECT_GE(Now() - start, 2500ms);
}

// Behind a balancer, the second connection may reach another node.
std::string Bulk(std::string_view text) { return fmt::format("${}\r\n{}\r\n", text.size(), text); }

// Its first connection leads to the node "silent", and all others to one that lists `live`.
ScriptedNode Balancer(std::string_view live) {
  std::deque<std::string> script(20, Bulk("varve_cluster_id:1\r\nvarve_name:other\r\n"));
  script[0] = Bulk("varve_cluster_id:1\r\nvarve_name:silent\r\n");
  const std::string nodes = "*1\r\n*3\r\n" + Bulk(live) + Bulk("host:1") + Bulk("leader");
  return ScriptedNode(script, {{"PING", "+PONG\r\n"},
                               {"NODES", nodes},
                               {"RANGE 9", kStaySilent},
                               {"RANGE copy", ":7\r\n"}});
}

TEST_F(ClientTest, AnotherNodeBehindABalancerAnswersACopyOfASilentRead) {
  const ScriptedNode node = Balancer("silent");
  Connection connection(node.address(), {.cluster_id = "1"});
  auto page = connection.Call({"RANGE", "9"});
  connection.AllowWork(30s, {"RANGE", "copy"});
  const Result<Bytes> reply = Await(std::move(page));
  ASSERT_TRUE(reply.ok());
  EXPECT_EQ(reply->view(), ":7\r\n");
}

TEST_F(ClientTest, AnotherNodesAnswerCountsOnlyIfItListsTheSilentOne) {
  for (const bool listed : {false, true}) {
    const ScriptedNode node = Balancer(listed ? "silent" : "other");
    Connection connection(node.address(), {.cluster_id = "1"});
    const Instant start = Now();
    auto page = connection.Call({"RANGE", "9"}, 2s);
    connection.AllowWork(listed ? 500ms : 1h);
    EXPECT_TRUE(Await(std::move(page)).Is(ErrorCode::kUnknown));
    EXPECT_GE(Now() - start, listed ? 2500ms : 2s);
  }
}

TEST_F(ClientTest, WrongPasswordOrAddressFailsWithoutRetrying) {
  const ScriptedNode node({kChallenge, "-WRONGPASS try again\r\n"});
  Client client({node.address()}, {.password = "wrong"});
  EXPECT_THAT(Await(client.Call({"NOW"})).error().message, HasSubstr("WRONGPASS"));
  Client lost({"no port"}, {});
  EXPECT_TRUE(Await(lost.Call({"NOW"})).Is(ErrorCode::kInvalid));
}

std::string InfoAt(Duration clock, Duration lag = 0s) {
  const std::string text =
      fmt::format("varve_applied_ts:{}\r\nvarve_lag_ms:{}\r\n", clock / 1us, lag / 1ms);
  return fmt::format("${}\r\n{}\r\n", text.size(), text);
}

std::string WithoutDeadline(const std::string& copy) { return copy.substr(0, copy.rfind(' ')); }

Duration DeadlineOf(const std::string& copy) {
  return 1us * std::stoll(copy.substr(copy.rfind(' ')));
}

TEST_F(ClientTest, CommitIsResentWithTheSameTokenUntilItIsAnswered) {
  const ScriptedNode first({InfoAt(1h), kHangUp, InfoAt(1h), ":42\r\n"});
  const ScriptedNode second({InfoAt(1h), "-OVERLOADED later\r\n"});
  Client client({first.address(), ClosedAddress(), second.address()}, {});
  EXPECT_EQ(*Await(client.Commit({"PUT", "k", "v"})), Timestamp{42});
  const std::string sent = WithoutDeadline(second.requests().at(1));
  EXPECT_THAT(sent, testing::MatchesRegex("COMMIT TOKEN [0-9a-f]{32} PUT k v MAXTS"));
  EXPECT_EQ(WithoutDeadline(first.requests().at(1)), sent);
  EXPECT_EQ(WithoutDeadline(first.requests().at(3)), sent);
}

TEST_F(ClientTest, LateCommitIsResentByANewReadingOfTheClustersClock) {
  const ScriptedNode node({InfoAt(1h), "-LATE by far\r\n", InfoAt(9h), ":42\r\n"});
  Client client({node.address()}, {});
  EXPECT_TRUE(Await(client.Commit({"PUT", "k", "v"})).ok());
  EXPECT_EQ(DeadlineOf(node.requests().at(1)) / 1min, 60);
  EXPECT_EQ(DeadlineOf(node.requests().at(3)) / 1min, 9 * 60);
}

TEST_F(ClientTest, NoDeadlineOutlastsTheTokenOfACopyThatMayHaveCommitted) {
  const ScriptedNode node({InfoAt(1h), kHangUp, InfoAt(9h), ":42\r\n"});
  Client client({node.address()}, {});
  EXPECT_TRUE(Await(client.Commit({"PUT", "k", "v"})).ok());
  EXPECT_LT(DeadlineOf(node.requests().at(3)), DeadlineOf(node.requests().at(1)) + kTokenLifetime);
}

TEST_F(ClientTest, NodeThatLagsFarBehindDoesNotSpoilTheDeadlinesOfLaterCopies) {
  const ScriptedNode node({InfoAt(1h, /*lag=*/8h), kHangUp, InfoAt(9h), ":42\r\n"});
  Client client({node.address()}, {});
  EXPECT_TRUE(Await(client.Commit({"PUT", "k", "v"})).ok());
  EXPECT_EQ(DeadlineOf(node.requests().at(1)), 0s);
  EXPECT_GT(DeadlineOf(node.requests().at(3)), 9h);
}

TEST_F(ClientTest, RefusalOfOneCopyDoesNotClearTheDoubtAboutAnother) {
  const ScriptedNode node({InfoAt(1h), "-CONFLICT k\r\n", InfoAt(1h), "-UNKNOWN perhaps\r\n",
                           InfoAt(1h), "-CONFLICT k\r\n"});
  const Instant start = Now();
  Client client({node.address()}, {});
  EXPECT_TRUE(Await(client.Commit({"INSERT", "k", "v"})).Is(ErrorCode::kConflict));
  EXPECT_TRUE(Await(client.Commit({"INSERT", "k", "v"})).Is(ErrorCode::kUnknown));
  EXPECT_EQ(WithoutDeadline(node.requests().at(5)), WithoutDeadline(node.requests().at(3)));
  EXPECT_GT(1h + (Now() - start), DeadlineOf(node.requests().at(3)));
}

TEST_F(ClientTest, ScanGoesOnAtADiscoveredNodeFromWhereItWas) {
  const std::string info = "+varve_cluster_id:0a\r\n";
  const ScriptedNode second({"*3\r\n:9\r\n$-1\r\n*1\r\n*3\r\n+a\r\n+2\r\n:4\r\n"},
                            {{"INFO varve", info}, {"NODES", "*0\r\n"}});
  const ScriptedNode first(
      {"*3\r\n:9\r\n+b\r\n*1\r\n*3\r\n+c\r\n+1\r\n:3\r\n", kHangUp},
      {{"INFO varve", info},
       {"NODES", fmt::format("*1\r\n*3\r\n+two\r\n+{}\r\n+leader\r\n", second.address())}});
  Client client({first.address()}, {});
  EXPECT_TRUE(Await(client.Discover())->at(0).leader);
  Scan scan(client, Timestamp{9}, {.from = "a", .to = "z", .reverse = true, .page_rows = 1});
  std::string keys;
  while (!scan.done()) keys += Await(scan.Next())->rows.at(0).key;
  EXPECT_EQ(keys, "ca");
  EXPECT_EQ(first.pages().at(0), "RANGE 9 FROM a TO z REV LIMIT 1");
  EXPECT_THAT(second.pages(), ElementsAre("RANGE 9 FROM a BEFORE b REV LIMIT 1"));
}

// The start of a page of one row, whose value is cut off at 20,000 bytes.
std::string PageStart(std::string_view next, std::string_view key) {
  return fmt::format("*3\r\n:9\r\n+{}\r\n*1\r\n*3\r\n+{}\r\n$20001\r\n{}", next, key,
                     std::string(20'000, 'v'));
}

std::string LastPage(std::string_view key) {
  return fmt::format("*3\r\n:9\r\n$-1\r\n*1\r\n*3\r\n+{}\r\n+v\r\n:4\r\n", key);
}

TEST_F(ClientTest, ScanAsksForALargerPageBeforeTheLastHasAllArrived) {
  const ScriptedNode node({PageStart("b", "a"), "v\r\n:4\r\n" + LastPage("c")});
  Client client({node.address()}, {});
  Scan scan(client, Timestamp{9}, {});
  EXPECT_EQ(Await(scan.Next())->rows.at(0).key, "a");
  EXPECT_EQ(Await(scan.Next())->rows.at(0).key, "c");
  EXPECT_THAT(node.requests(), ElementsAre("RANGE 9 LIMIT 1000", "RANGE 9 AFTER b LIMIT 2000"));
}

TEST_F(ClientTest, ScanDropsWhatItAskedForAfterAPageThatBrokeOff) {
  const ScriptedNode first({PageStart("x", "a"), kHangUp});
  // The two requests are sent again in either order, and the one that was dropped perhaps never.
  const std::string shorter = PageStart("b", "a") + "v\r\n:4\r\n";
  const ScriptedNode second({}, {{"RANGE 9 LIMIT 5", shorter},
                                 {"RANGE 9 AFTER b LIMIT 5", LastPage("c")},
                                 {"RANGE 9 AFTER x LIMIT 5", LastPage("y")}});
  Client client({first.address(), second.address()}, {});
  Scan scan(client, Timestamp{9}, {.page_rows = 5});
  EXPECT_EQ(Await(scan.Next())->next, "b");
  EXPECT_EQ(Await(scan.Next())->rows.at(0).key, "c");
  EXPECT_EQ(first.requests().at(1), "RANGE 9 AFTER x LIMIT 5");
}

TEST_F(ClientTest, PinIsHeldUntilItIsReleased) {
  const ScriptedNode node({"*2\r\n:7\r\n:99\r\n", "+OK\r\n"});
  Client client({node.address()}, {});
  Pin pin(client);
  EXPECT_EQ(*Await(pin.Take("-30s")), Timestamp{99});
  EXPECT_TRUE(pin.held());
  EXPECT_TRUE(Await(pin.Release()).ok());
  EXPECT_FALSE(pin.held());
  EXPECT_THAT(node.requests(), ElementsAre("PIN -30s 60 TOKEN t", "UNPIN 7"));
}

TEST_F(ClientTest, PinIsSentAgainUnderItsToken) {
  const ScriptedNode node({"-UNKNOWN no verdict\r\n", "*2\r\n:7\r\n:99\r\n"});
  Client client({node.address()}, {});
  ASSERT_TRUE(Await(Pin(client).Take("LATEST")).ok());
  EXPECT_THAT(node.requests(), ElementsAre("PIN LATEST 60 TOKEN t", "PIN LATEST 60 TOKEN t"));
  EXPECT_EQ(node.pin_tokens(), 1);
}

TEST_F(ClientTest, PinIsRenewedOnAnotherConnectionAndTakenAgainIfItLapsed) {
  const ScriptedNode node({}, {{"PIN LATEST 1 TOKEN t", "*2\r\n:7\r\n:99\r\n"},
                               {"REPIN 7 1", "-NOPIN 7\r\n"},
                               {"PIN 99 1 TOKEN t", "*2\r\n:8\r\n:99\r\n"},
                               {"REPIN 8 1", "+OK\r\n"}});
  Client client({node.address()}, {});
  Pin pin(client, 1s);
  ASSERT_TRUE(Await(pin.Take("LATEST")).ok());
  std::this_thread::sleep_for(1s);  // The loop stands still for all of the pin's life.
  for (const Instant end = Now() + 30s; node.requests().size() < 4 && Now() < end;) {
    Await(Sleep(10ms));
  }
  EXPECT_THAT(node.requests(), testing::Contains("REPIN 8 1"));
  EXPECT_EQ(node.pin_tokens(), 2);
  EXPECT_GT(node.connections(), 1);
}

TEST_F(ClientTest, ScanWaitsForAPageThatALiveNodeIsSlowToFetch) {
  ScriptedNode node({kStaySilent}, {{"PING", "+PONG\r\n"}});
  Client client({node.address()}, {});
  Scan scan(client, Timestamp{9}, {});
  TaskScope scope;
  auto page = Start(scope, scan.Next());
  Await(Sleep(kReplyTimeout + 1s));
  ASSERT_EQ(node.pages().size(), 1);
  node.SayOnFirstConnection(LastPage("a"));
  EXPECT_EQ(Await(std::move(page))->rows.at(0).key, "a");
}

TEST_F(ClientTest, RequestThatIsStillLeavingDoesNotTimeOut) {
  constexpr int kPieceBytes = 64 * kKiB;
  constexpr size_t kValueBytes = 12 * kMiB;
  const Promise<Descriptor> accepted;
  const auto listener = *Listener::Open({"127.0.0.1", 0});
  listener->Start([&](Descriptor socket) {
    setsockopt(socket.number(), SOL_SOCKET, SO_RCVBUF, &kPieceBytes, sizeof(kPieceBytes));
    accepted.Set(std::move(socket));
  });
  Connection connection(listener->address().ToString(), {});
  // The first is small, so that the node's buffer is narrow before the value comes.
  auto small = connection.Call({"PING"});
  const Descriptor node = Await(accepted.future());
  send(node.number(), "+OK\r\n", 5, MSG_NOSIGNAL);
  ASSERT_TRUE(Await(std::move(small)).ok());
  auto large = connection.Call({"PUT", "k", std::string(kValueBytes, 'v')}, 2s);
  std::array<char, kPieceBytes> piece{};
  for (size_t taken = 0; taken < kValueBytes && !large.ready(); Await(Sleep(15ms))) {
    taken += std::max<ssize_t>(recv(node.number(), piece.data(), piece.size(), MSG_DONTWAIT), 0);
  }
  send(node.number(), ":1\r\n", 4, MSG_NOSIGNAL);
  EXPECT_TRUE(Await(std::move(large)).ok());
}

TEST_F(ClientTest, InfoGivesFieldsByName) {
  const std::string text = "# Varve\r\nvarve_role:leader\r\nvarve_lag_ms:3\r\nused_cpu_sys:1.5\r\n";
  const ScriptedNode node({fmt::format("${}\r\n{}\r\n", text.size(), text)});
  Connection connection(node.address(), {});
  const Info info = *Await(FetchInfo(connection));
  EXPECT_EQ(info.Text("varve_role"), "leader");
  EXPECT_EQ(info.Integer("varve_lag_ms"), 3);
  EXPECT_EQ(info.Real("used_cpu_sys"), 1.5);
  EXPECT_EQ(info.Integer("missing"), 0);
}

}  // namespace
}  // namespace varve::client
