// A RESP server with nothing behind it, for measuring what the machine and the network allow.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string_view>

#include "base/task.h"
#include "net/listener.h"
#include "net/write_queue.h"

namespace varve::bench {

// Answers one connection's requests, on that connection's thread.
class Responder {
 public:
  virtual ~Responder() = default;

  // Appends one whole reply. There is at least one word.
  virtual void Answer(std::span<const std::string_view> words, WriteQueue& out) = 0;
};

using ResponderMaker = std::function<std::unique_ptr<Responder>()>;

// Serves until it is cancelled, on `threads` event loops like a node's. Each batch of requests
// costs one receive and one send. A connection that sends anything but arrays of strings is closed.
Task<> ServeReplies(std::unique_ptr<Listener> listener, size_t threads, ResponderMaker make);

}  // namespace varve::bench
