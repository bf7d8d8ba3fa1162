#include "net/tcp_transport.h"

#include <deque>

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "net/signature.h"
#include "tests/net/test_network.h"

namespace varve {
namespace {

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

TEST_F(TransportTest, MessagesArriveWholeAndInOrderWithCertificates) {
  ExpectMessagesArriveWhole({security_.secret, SelfSignedFor("127.0.0.1"), security_.patience});
}

TEST_F(TransportTest, ANodeOfAnotherClusterGetsNoLink) {
  Serve(security_);
  Dial({.secret = NewSecret()});
  dialled_.link->Send(Bytes::Copy("record"));
  ASSERT_TRUE(RunUntil([&] { return dialled_.closes == 1; }));
  EXPECT_EQ(accepted_.link, nullptr);
}

TEST_F(TransportTest, TheStoresSecretAloneGetsNoLinkToANodeWithAPassword) {
  Serve({.secret = security_.secret, .passwords = std::make_shared<PeerPasswords>("sesame")});
  Dial(security_);
  ASSERT_TRUE(RunUntil([&] { return dialled_.closes == 1 || accepted_.link; }));
  EXPECT_EQ(accepted_.link, nullptr);
}

TEST_F(TransportTest, ANodeWithANewPasswordLinksToOneWithTheOldUntilItIsSetAgain) {
  const auto changed = std::make_shared<PeerPasswords>("old");
  changed->Set("new");
  PeerSecurity ahead = security_;
  PeerSecurity behind = security_;
  ahead.passwords = changed;
  behind.passwords = std::make_shared<PeerPasswords>("old");
  const auto links = [this](const PeerSecurity& from, const PeerSecurity& to) {
    dialled_.link.reset();
    accepted_.link.reset();
    accepted_.messages.clear();
    dialled_.closes = 0;
    Serve(to);
    Dial(from);
    dialled_.link->Send(Bytes::Copy("record"));
    EXPECT_TRUE(RunUntil([&] { return dialled_.closes == 1 || !accepted_.messages.empty(); }));
    return dialled_.closes == 0;
  };
  EXPECT_TRUE(links(ahead, behind));
  EXPECT_TRUE(links(behind, ahead));
  changed->Set("new");
  EXPECT_FALSE(links(ahead, behind));
  EXPECT_FALSE(links(behind, ahead));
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
  TcpTransport acceptor(std::move(listener), security, {{PeerService::kCache, &cache_loop}});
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

TEST_F(TransportTest, AnotherProtocolIsRefusedAtOnce) {
  Serve(security_);
  Recorder client;
  client.stream = std::make_unique<Stream>(client, address_);
  client.stream->Write(std::string("*1\r\n$4\r\nPING\r\n"));
  EXPECT_TRUE(RunUntil([&] { return !client.closed.empty(); }));
  EXPECT_EQ(accepted_.link, nullptr);
}

TEST_F(TransportTest, SilentConnectionsAreBoundedAndKeepNoPeerOut) {
  Serve(security_);
  std::deque<Recorder> silent(TcpTransport::kMaxUnproven);
  const TlsContextPtr tls = TlsContext::ForPeers(nullptr);
  for (Recorder& end : silent) end.stream = std::make_unique<Stream>(end, address_, tls);
  ASSERT_TRUE(RunUntil([&] { return silent.back().opened; }));
  Dial(security_);
  EXPECT_TRUE(RunUntil([&] { return accepted_.link && !silent.front().closed.empty(); }));
}

TEST_F(TransportTest, ANodeWithCertificatesHasNoLinkWithOneWithout) {
  const PeerSecurity certified{security_.secret, SelfSignedFor("127.0.0.1"), security_.patience};
  for (const bool dialler_has_them : {false, true}) {
    dialled_ = {};
    Serve(dialler_has_them ? security_ : certified);
    Dial(dialler_has_them ? certified : security_);
    ASSERT_TRUE(RunUntil([&] { return dialled_.closes == 1; }));
    EXPECT_EQ(accepted_.link, nullptr);
  }
}

TEST_F(TransportTest, BothEndsUseTheNewestVersionThatTheyShare) {
  Serve({security_.secret, nullptr, security_.patience, {6, 8}});
  Dial({security_.secret, nullptr, security_.patience, {7, 9}});
  dialled_.link->Send(Bytes::Copy("record"));
  ASSERT_TRUE(RunUntil([&] { return accepted_.messages.size() == 1; }));
  EXPECT_EQ(dynamic_cast<TcpLink&>(*accepted_.link).version(), 8);
  EXPECT_EQ(dynamic_cast<TcpLink&>(*dialled_.link).version(), 8);
}

TEST_F(TransportTest, EndsThatShareNoVersionGetNoLink) {
  Serve({security_.secret, nullptr, security_.patience, {6, 7}});
  Dial({security_.secret, nullptr, security_.patience, {8, 9}});
  ASSERT_TRUE(RunUntil([&] { return dialled_.closes == 1; }));
  EXPECT_EQ(accepted_.link, nullptr);
}

// The link's bytes pass through the test, which decides what each end receives.
class InterceptedLink : public TransportTest {
 protected:
  // With `tls`, the test has a session of its own with each end.
  void Intercept(PeerService service, const TlsContextPtr& tls = nullptr) {
    accepted_ = {};
    dialled_ = {};
    by_dialler_ = std::make_unique<Recorder>();
    by_acceptor_ = std::make_unique<Recorder>();
    Serve(security_);
    acceptor_->OnAccept(service,
                        [this](std::unique_ptr<Link> link) { accepted_.Start(std::move(link)); });
    by_acceptor_->stream = std::make_unique<Stream>(*by_acceptor_, address_, tls);
    listener_ = Listen();
    listener_->Start([this, tls](Descriptor socket) {
      by_dialler_->stream = std::make_unique<Stream>(*by_dialler_, std::move(socket), tls);
    });
    address_ = listener_->address();
    Dial(security_, service);
  }

  // Passes on all bytes as they came, until the condition holds.
  [[nodiscard]] bool PassUntil(const std::function<bool()>& condition) {
    return RunUntil([&] {
      if (!by_dialler_->stream) return false;
      by_acceptor_->stream->Write(std::exchange(by_dialler_->received, {}));
      by_dialler_->stream->Write(std::exchange(by_acceptor_->received, {}));
      return condition();
    });
  }

  // The bytes that carry a message, which are held back.
  std::string Capture(const LinkEnd& sender, Recorder& beside, std::string_view message) {
    sender.link->Send(Bytes::Copy(message));
    EXPECT_TRUE(RunUntil([&] { return !beside.received.empty(); }));
    return std::exchange(beside.received, {});
  }

  struct Wire {
    std::string taken;          // A message that the receiver has had.
    std::string first, second;  // The next two.
    std::string own;            // The receiver's, as far along its direction as `first`.
  };

  // Gives the receiver what `alter` makes. It must take none of it, and close the link.
  void ExpectRefused(PeerService service, bool to_acceptor,
                     const std::function<std::string(Wire)>& alter) {
    Intercept(service);
    dialled_.link->Send({});
    ASSERT_TRUE(PassUntil([&] { return !accepted_.messages.empty(); }));
    accepted_.link->Send({});
    ASSERT_TRUE(PassUntil([&] { return !dialled_.messages.empty(); }));

    const LinkEnd& sender = to_acceptor ? dialled_ : accepted_;
    LinkEnd& receiver = to_acceptor ? accepted_ : dialled_;
    Recorder& by_sender = to_acceptor ? *by_dialler_ : *by_acceptor_;
    Recorder& by_receiver = to_acceptor ? *by_acceptor_ : *by_dialler_;
    const std::string taken = Capture(sender, by_sender, "taken");
    by_receiver.stream->Write(taken);
    receiver.link->Send({});
    ASSERT_TRUE(PassUntil([&] { return receiver.messages.size() + sender.messages.size() == 4; }));
    receiver.messages.clear();
    by_receiver.stream->Write(alter({.taken = taken,
                                     .first = Capture(sender, by_sender, "first"),
                                     .second = Capture(sender, by_sender, "second"),
                                     .own = Capture(receiver, by_receiver, "own")}));
    ASSERT_TRUE(RunUntil([&] { return receiver.closes == 1; }));
    EXPECT_TRUE(receiver.messages.empty());
  }

  // The same for the log's links and the cache's, in both directions.
  void ExpectRefused(const std::function<std::string(Wire)>& alter) {
    for (const PeerService service : {PeerService::kLeader, PeerService::kCache}) {
      for (const bool to_acceptor : {true, false}) ExpectRefused(service, to_acceptor, alter);
    }
  }

  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Recorder> by_dialler_;
  std::unique_ptr<Recorder> by_acceptor_;
};

TEST_F(InterceptedLink, EndsAtAFlippedBitInAnyByte) {
  for (size_t at = 0, size = 1; at < size; ++at) {
    ExpectRefused([&](Wire wire) {
      size = wire.first.size();
      wire.first[at] ^= 1;
      return wire.first + wire.second + Pattern(256);  // Enough to fill a length that has grown.
    });
  }
}

TEST_F(InterceptedLink, EndsAtAForgedFrame) {
  ExpectRefused([](const Wire&) { return std::string("\6\0\0\0forged", 10); });
}

TEST_F(InterceptedLink, EndsAtAReplayedFrame) {
  ExpectRefused([](const Wire& wire) { return wire.taken; });
}

TEST_F(InterceptedLink, EndsAtAFrameOfAnEarlierLink) {
  std::string earlier = "none so far";
  for (int link = 0; link < 2; ++link) {
    ExpectRefused(PeerService::kLeader, /*to_acceptor=*/true,
                  [&](const Wire& wire) { return std::exchange(earlier, wire.first); });
  }
}

TEST_F(InterceptedLink, EndsAtAFrameOutOfOrder) {
  ExpectRefused([](const Wire& wire) { return wire.second + wire.first; });
}

TEST_F(InterceptedLink, EndsAtAReflectedFrame) {
  ExpectRefused([](const Wire& wire) { return wire.own; });
}

TEST_F(InterceptedLink, DoesNotOpenThroughTwoTlsSessions) {
  Intercept(PeerService::kLeader, TlsContext::ForPeers(nullptr));
  ASSERT_TRUE(PassUntil([&] { return !by_acceptor_->closed.empty(); }));
  EXPECT_TRUE(by_dialler_->opened && by_acceptor_->opened);
  EXPECT_EQ(accepted_.link, nullptr);
}

const PeerHandshake kDialler{PeerRole::kDialler, "the secret", "session"};
const PeerHandshake kAcceptor{PeerRole::kAcceptor, "the secret", "session"};
constexpr Introduction kIntroduction{PeerService::kCache, {6, 7}};

TEST(PeerHandshake, HasTheBytesThatEveryReleaseReads) {
  EXPECT_EQ(absl::BytesToHexString(kDialler.Write(kIntroduction)),
            "020607b0eb5fd57300aec2f16ab8f87788977e45c67e8e750b3898ff6dc3bf35e20831");
  EXPECT_EQ(absl::BytesToHexString(kAcceptor.Write(kIntroduction)),
            "020607d04094633730da12b265d52bd0a0cc58e2436e98542a57844764ab4f2ae01e8c");
}

TEST(PeerHandshake, AnIntroductionHoldsOnlyUnchangedAndForItsOwnSessionAndRole) {
  const std::string sent = kDialler.Write(kIntroduction);
  EXPECT_EQ(kAcceptor.Read(sent)->service, PeerService::kCache);
  EXPECT_FALSE(kDialler.Read(sent).ok());
  EXPECT_FALSE((PeerHandshake{PeerRole::kAcceptor, "the secret", "another"}.Read(sent).ok()));
  for (size_t at = 0; at < sent.size(); ++at) {
    std::string changed = sent;
    changed[at] ^= 1;
    EXPECT_FALSE(kAcceptor.Read(changed).ok()) << at;
  }
}

TEST(PeerHandshake, AnUnknownServiceIsRefused) {
  EXPECT_FALSE(kAcceptor.Read(kDialler.Write({PeerService{kPeerServices}, {6, 7}})).ok());
}

TEST(PeerHandshake, GivesANodeOf030ItsUpgradeStepWhateverItSignsWith) {
  PeerHandshake without_password = kDialler;
  without_password.secret += "other";
  for (const PeerHandshake& old : {kDialler, without_password}) {
    EXPECT_THAT(kAcceptor.Read(old.Write({PeerService::kLeader, {6, 6}})).error().message,
                testing::HasSubstr("Upgrade every node to 0.4.0 first"));
  }
}

TEST(PeerHandshake, SaysWhichNodeIsTooOld) {
  EXPECT_EQ(AgreeOnVersion({6, 7}, {8, 9}).error().message,
            "it speaks versions 8 to 9 of the peer protocol, and this node 6 to 7. Upgrade this "
            "node first, and skip no release");
  EXPECT_THAT(AgreeOnVersion({8, 9}, {6, 7}).error().message,
              testing::HasSubstr("Upgrade that node"));
}

}  // namespace
}  // namespace varve
