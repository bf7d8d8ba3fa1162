#include "net/stream.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <gmock/gmock.h>

#include "tests/net/test_network.h"

namespace varve {
namespace {

using testing::HasSubstr;

class StreamPair : public NetworkTest {
 protected:
  void Connect(const TlsContextPtr& server_tls, const TlsContextPtr& client_tls,
               const std::string& host = "127.0.0.1") {
    listener_->Start([this, server_tls](Descriptor socket) {
      server_.stream = std::make_unique<Stream>(server_, std::move(socket), server_tls);
    });
    client_.stream =
        std::make_unique<Stream>(client_, Address{host, listener_->address().port}, client_tls);
  }

  std::unique_ptr<Listener> listener_ = Listen();
  Recorder server_;
  Recorder client_;
};

TEST_F(StreamPair, DialsAHostByName) {
  Connect(nullptr, nullptr, "localhost");
  client_.stream->Write("early");
  EXPECT_TRUE(RunUntil([&] { return server_.received == "early"; }));
}

TEST_F(StreamPair, ResendsLostPacketsQuickly) {
  int number = -1;
  listener_->Start([&](Descriptor socket) {
    number = socket.number();
    server_.stream = std::make_unique<Stream>(server_, std::move(socket));
  });
  client_.stream = std::make_unique<Stream>(client_, listener_->address());
  ASSERT_TRUE(RunUntil([&] { return server_.opened; }));
  int linear = 0;
  socklen_t size = sizeof(linear);
  getsockopt(number, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &linear, &size);
  EXPECT_EQ(linear, 1);
}

TEST_F(StreamPair, ARefusedDialClosesLaterWithTheCause) {
  const Address address = std::exchange(listener_, nullptr)->address();
  client_.stream = std::make_unique<Stream>(client_, address);
  EXPECT_EQ(client_.closed, "");
  ASSERT_TRUE(RunUntil([&] { return !client_.closed.empty(); }));
  EXPECT_EQ(client_.closed, "Connection refused");
  EXPECT_FALSE(client_.opened);
}

TEST_F(StreamPair, OneThatEpollRefusesClosesWithTheCause) {
  server_.stream =
      std::make_unique<Stream>(server_, Descriptor(open("/dev/null", O_RDWR | O_CLOEXEC)));
  server_.stream->WatchOtherEnd(1s);
  server_.stream->Write("reply");
  ASSERT_TRUE(RunUntil([&] { return !server_.closed.empty(); }));
  EXPECT_THAT(server_.closed, HasSubstr("epoll refused"));
}

TEST_F(StreamPair, AnUntrustedCertificateIsRefused) {
  Connect(SelfSignedFor("127.0.0.1"), SelfSignedFor("127.0.0.1"));
  client_.stream->Write("password");
  ASSERT_TRUE(RunUntil([&] { return !client_.closed.empty() && !server_.closed.empty(); }));
  EXPECT_THAT(client_.closed, HasSubstr("certificate"));
  EXPECT_EQ(server_.received, "");
}

TEST_F(StreamPair, ACertificateForAnotherHostIsRefused) {
  const TlsContextPtr tls = SelfSignedFor("127.0.0.2");
  Connect(tls, tls);
  ASSERT_TRUE(RunUntil([&] { return !client_.closed.empty(); }));
  EXPECT_THAT(client_.closed, HasSubstr("mismatch"));
}

TEST_F(StreamPair, PlainTextToATlsPortIsDropped) {
  Connect(SelfSignedFor("127.0.0.1"), nullptr);
  client_.stream->Write("*1\r\n$4\r\nPING\r\n");
  ASSERT_TRUE(RunUntil([&] { return !server_.closed.empty(); }));
  EXPECT_THAT(server_.closed, HasSubstr("TLS failed"));
  EXPECT_FALSE(server_.opened);
}

TEST(TlsContext, AMissingFileIsNamed) {
  EXPECT_EQ(TlsContext::Load({"/no/such.pem", "/no/such.key"}).error().message,
            "cannot load the TLS certificate '/no/such.pem': No such file or directory");
}

// The parameter says whether to use TLS.
class OpenStreams : public StreamPair, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    const TlsContextPtr tls = GetParam() ? SelfSignedFor("127.0.0.1") : nullptr;
    Connect(tls, tls);
    ASSERT_TRUE(RunUntil([&] { return server_.opened && client_.opened; }));
  }

  const Bytes large_{Pattern(24 * kMiB)};
};

INSTANTIATE_TEST_SUITE_P(Tls, OpenStreams, testing::Bool(), testing::PrintToStringParamName());

TEST_P(OpenStreams, CarryLargeAndSmallWritesBothWaysAtOnce) {
  for (Recorder* end : {&client_, &server_}) {
    end->stream->Write("head");
    end->stream->Write(large_);
    end->stream->Write("tail");
  }
  const std::string expected = fmt::format("head{}tail", large_.view());
  for (Recorder* end : {&client_, &server_}) {
    ASSERT_TRUE(RunUntil([&] { return end->received.size() >= expected.size() && end->drained; }));
    EXPECT_TRUE(end->received == expected);
    EXPECT_EQ(end->stream->queued_bytes(), 0);
  }
}

TEST_P(OpenStreams, APausedReaderHoldsTheWriterBack) {
  server_.stream->PauseReading();
  for (int i = 0; i < 4; ++i) client_.stream->Write(large_);
  RunTurns(200);
  EXPECT_EQ(server_.received.size(), 0);
  EXPECT_GT(client_.stream->queued_bytes(), 0);
  EXPECT_FALSE(client_.drained);
  server_.stream->ResumeReading();
  EXPECT_TRUE(RunUntil([&] { return server_.received.size() == 4 * large_.size(); }));
}

TEST_P(OpenStreams, CloseSendsWhatIsQueuedFirst) {
  server_.stream->Write(large_);
  server_.stream->Close();
  ASSERT_TRUE(RunUntil([&] { return !client_.closed.empty() && !server_.closed.empty(); }));
  EXPECT_TRUE(client_.received == large_.view());
}

TEST_P(OpenStreams, AHandlerMayDestroyAnyStream) {
  for (Recorder* end : {&client_, &server_}) {
    end->stream->Write("x");
    end->stream->Flush();
    end->on_data = [&] {
      client_.stream.reset();
      server_.stream.reset();
    };
  }
  ASSERT_TRUE(RunUntil([&] { return client_.stream == nullptr; }));
  RunTurns(5);
  EXPECT_EQ(client_.received + server_.received, "x");
  EXPECT_EQ(client_.closed + server_.closed, "");
}

TEST_P(OpenStreams, WritingToAnEndThatIsGoneClosesTheStream) {
  server_.stays_open = true;
  client_.stream.reset();
  ASSERT_TRUE(RunUntil([&] { return server_.input_ended || !server_.closed.empty(); }));
  server_.stream->Write(large_);
  ASSERT_TRUE(RunUntil([&] { return !server_.closed.empty(); }));
  EXPECT_EQ(server_.stream->queued_bytes(), 0);
}

TEST_P(OpenStreams, BothEndsShareOneChannelBinding) {
  EXPECT_EQ(client_.stream->ChannelBinding(), server_.stream->ChannelBinding());
  EXPECT_EQ(client_.stream->ChannelBinding().size(), GetParam() ? 32 : 0);
}

}  // namespace
}  // namespace varve
