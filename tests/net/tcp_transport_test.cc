#include "net/tcp_transport.h"

#include <deque>

#include <gmock/gmock.h>

#include "net/signature.h"
#include "tests/net/test_network.h"

namespace varve {
namespace {

using Role = PeerHandshake::Role;

struct LinkEnd {
  void Start(std::unique_ptr<Link> started) {
    link = std::move(started);
    link->Start({[this](Bytes message) {
                   messages.push_back(std::move(message));
                   if (hangs_up) link.reset();
                 },
                 [this] { ++closes; }});
  }

  bool hangs_up = false;
  std::vector<Bytes> messages;
  int closes = 0;
  std::unique_ptr<Link> link;
};

class TransportTest : public NetworkTest {
 protected:
  void Serve(const PeerSecurity& security) {
    std::unique_ptr<Listener> listener = Listen();
    address_ = listener->address();
    acceptor_ = std::make_unique<TcpTransport>(std::move(listener), security);
    acceptor_->OnAccept(PeerService::kRelay,
                        [this](std::unique_ptr<Link> link) { accepted_.Start(std::move(link)); });
  }

  void Dial(const PeerSecurity& security, PeerService service = PeerService::kRelay) {
    dialler_ = std::make_unique<TcpTransport>(Listen(), security);
    dialled_.Start(dialler_->Dial(address_.ToString(), service));
  }

  void ExpectMessagesArriveWhole(const PeerSecurity& security) {
    Serve(security);
    Dial(security);
    std::vector<Bytes> messages;
    for (const size_t size : {0, 1, 3, 5'000, 0, 20'000'000, 7, 300'000, 0}) {
      dialled_.link->Send(messages.emplace_back(Pattern(size)));
    }
    EXPECT_GT(dialled_.link->queued_bytes(), 20'000'000);
    ASSERT_TRUE(RunUntil([&] { return accepted_.messages.size() == messages.size(); }));
    for (const Bytes& message : accepted_.messages) accepted_.link->Send(message);
    ASSERT_TRUE(RunUntil([&] { return dialled_.messages.size() == messages.size(); }));
    EXPECT_TRUE(dialled_.messages == messages);
    EXPECT_EQ(dialled_.link->queued_bytes(), 0);
  }

  const PeerSecurity security_{.secret = NewSecret(), .patience = 10min};
  Address address_;
  std::unique_ptr<TcpTransport> acceptor_;
  std::unique_ptr<TcpTransport> dialler_;
  LinkEnd accepted_;
  LinkEnd dialled_;
};

TEST_F(TransportTest, MessagesArriveWholeAndInOrder) { ExpectMessagesArriveWhole(security_); }

TEST_F(TransportTest, MessagesArriveWholeAndInOrderOverTls) {
  ExpectMessagesArriveWhole({security_.secret, SelfSignedFor("127.0.0.1"), security_.patience});
}

TEST_F(TransportTest, ANodeOfAnotherClusterGetsNoLink) {
  Serve(security_);
  Dial({.secret = NewSecret()});
  dialled_.link->Send(Bytes::Copy("record"));
  ASSERT_TRUE(RunUntil([&] { return dialled_.closes == 1; }));
  EXPECT_EQ(accepted_.link, nullptr);
}

TEST_F(TransportTest, WithNoHandlerLinksAreClosed) {
  Serve(security_);
  acceptor_->OnAccept(PeerService::kRelay, nullptr);
  Dial(security_);
  EXPECT_TRUE(RunUntil([&] { return dialled_.closes == 1; }));
}

TEST_F(TransportTest, ALinkGoesOnlyToTheHandlerOfItsService) {
  Serve(security_);
  Dial(security_, PeerService::kLeader);
  EXPECT_TRUE(RunUntil([&] { return dialled_.closes == 1; }));
  EXPECT_EQ(accepted_.link, nullptr);
}

TEST_F(TransportTest, ACacheLinkIsServedOnTheCacheLoopWithItsTlsSession) {
  const PeerSecurity security{security_.secret, SelfSignedFor("127.0.0.1"), security_.patience};
  EventLoop cache_loop;
  cache_loop.Start("cache");
  std::unique_ptr<Listener> listener = Listen();
  address_ = listener->address();
  TcpTransport acceptor(std::move(listener), security, &cache_loop);
  std::unique_ptr<Link> echo;
  acceptor.OnAccept(PeerService::kCache, [&](std::unique_ptr<Link> link) {
    echo = std::move(link);
    echo->Start({[&](Bytes message) {
                   EXPECT_EQ(&Executor::Current(), &cache_loop);
                   echo->Send(std::move(message));
                 },
                 [] {}});
  });
  Dial(security, PeerService::kCache);
  const Bytes message(Pattern(3'000'000));
  dialled_.link->Send(message);
  EXPECT_TRUE(RunUntil([&] { return dialled_.messages == std::vector{message}; }));
  cache_loop.Stop();
}

TEST_F(TransportTest, AFailedDialClosesLater) {
  address_ = Listen()->address();
  Dial(security_);
  EXPECT_EQ(dialled_.closes, 0);
  EXPECT_TRUE(RunUntil([&] { return dialled_.closes == 1; }));
}

TEST_F(TransportTest, NoHandlerRunsAfterOneDestroysTheLink) {
  accepted_.hangs_up = true;
  Serve(security_);
  Dial(security_);
  for (int i = 0; i < 3; ++i) dialled_.link->Send(Bytes::Copy("message"));
  ASSERT_TRUE(RunUntil([&] { return dialled_.closes == 1; }));
  EXPECT_EQ(accepted_.messages.size(), 1);
  EXPECT_EQ(accepted_.closes, 0);
}

TEST_F(TransportTest, ASilentConnectionIsDroppedInTime) {
  Serve({.secret = security_.secret, .patience = 10ms});
  Recorder silent;
  silent.stream = std::make_unique<Stream>(silent, address_);
  EXPECT_TRUE(RunUntil([&] { return !silent.closed.empty(); }));
}

TEST_F(TransportTest, SilentConnectionsAreBoundedAndKeepNoPeerOut) {
  Serve(security_);
  std::deque<Recorder> silent(TcpTransport::kMaxUnproven);
  for (Recorder& end : silent) end.stream = std::make_unique<Stream>(end, address_);
  ASSERT_TRUE(RunUntil([&] { return !silent.back().received.empty(); }));
  Dial(security_);
  EXPECT_TRUE(RunUntil([&] { return accepted_.link && !silent.front().closed.empty(); }));
}

// Passes `bytes` one at a time, and gives all that `end` says in reply.
Result<std::string> Feed(PeerHandshake& end, std::string_view bytes) {
  std::string replies;
  for (size_t i = 0; i < bytes.size(); ++i) {
    std::string_view byte = bytes.substr(i, 1);
    ASSIGN_OR_RETURN(const std::string reply, end.Receive(byte));
    replies += reply;
  }
  return replies;
}

TEST(PeerHandshake, ProvesBothEndsWithoutSendingTheSecret) {
  PeerHandshake dialler(Role::kDialler, "the secret", "");
  PeerHandshake acceptor(Role::kAcceptor, "the secret", "");
  const std::string sent = dialler.Greeting() + *Feed(dialler, acceptor.Greeting());
  const std::string answer = *Feed(acceptor, sent);
  EXPECT_TRUE(acceptor.proven());
  EXPECT_FALSE(dialler.proven());
  EXPECT_EQ(*Feed(dialler, answer), "");
  EXPECT_TRUE(dialler.proven());
  EXPECT_THAT(sent + acceptor.Greeting() + answer, testing::Not(testing::HasSubstr("the secret")));
}

TEST(PeerHandshake, AProofHoldsOnlyForItsOwnConnectionAndRole) {
  PeerHandshake dialler(Role::kDialler, "secret", "");
  const PeerHandshake acceptor(Role::kAcceptor, "secret", "");
  const std::string signature = *Feed(dialler, acceptor.Greeting());
  PeerHandshake later_acceptor(Role::kAcceptor, "secret", "");
  EXPECT_FALSE(Feed(later_acceptor, dialler.Greeting() + signature).ok());
  EXPECT_FALSE(Feed(dialler, signature).ok());
}

TEST(PeerHandshake, BothEndsMustShareOneTlsSession) {
  PeerHandshake dialler(Role::kDialler, "secret", "one session");
  PeerHandshake acceptor(Role::kAcceptor, "secret", "another");
  EXPECT_FALSE(Feed(acceptor, dialler.Greeting() + *Feed(dialler, acceptor.Greeting())).ok());
}

TEST(PeerHandshake, AnotherProtocolIsRefusedAtItsFirstByte) {
  PeerHandshake acceptor(Role::kAcceptor, "secret", "");
  EXPECT_FALSE(Feed(acceptor, "*").ok());
}

}  // namespace
}  // namespace varve
