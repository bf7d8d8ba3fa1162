// What the tests of real sockets share.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include <gtest/gtest.h>

#include "base/async.h"
#include "net/event_loop.h"
#include "net/listener.h"
#include "net/stream.h"

namespace varve {

// A context whose self-signed certificate is for `address`, and which trusts only that.
TlsContextPtr SelfSignedFor(const std::string& address);

// Bytes in which a repeat, a gap or a swap would show.
std::string Pattern(size_t size);

// One end of a stream, which keeps all that happens to it.
struct Recorder : Stream::Handler {
  void OnOpen() override { opened = true; }
  void OnData(std::string_view bytes) override {
    received += bytes;
    if (on_data) on_data();
  }
  void OnDrained() override { drained = true; }
  bool OnEndOfInput() override {
    input_ended = true;
    return stays_open;
  }
  void OnClose(const Error& reason) override { closed = reason.message; }

  bool stays_open = false;
  std::function<void()> on_data;
  bool opened = false;
  bool drained = false;
  bool input_ended = false;
  std::string received;
  std::string closed;
  std::unique_ptr<Stream> stream;
};

// Runs a loop on the test's own thread, but only inside RunUntil.
class NetworkTest : public testing::Test {
 protected:
  static std::unique_ptr<Listener> Listen() { return *Listener::Open({"127.0.0.1", 0}); }

  [[nodiscard]] bool RunUntil(const std::function<bool()>& condition);
  void RunTurns(int count);

  EventLoop loop_;
  Executor::Enter enter_{loop_};
};

}  // namespace varve
