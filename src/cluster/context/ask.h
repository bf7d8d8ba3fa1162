// Waiting for a peer's answer. A link takes three round trips to open, so a patience runs from the
// peer's last step in that, and not from the dial.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/future.h"
#include "base/task.h"
#include "base/transport.h"

namespace varve {

// Gives `answer` its `fallback` once `patience` has passed. Call the result to start that time
// again.
template <typename T>
std::function<void()> GiveUpAfter(Duration patience, Promise<T> answer, T fallback) {
  auto restart = [=, starts = std::make_shared<int>()] {
    Executor::Current().PostAt(Now() + patience, [=, start = ++*starts] {
      if (start == *starts) answer.Set(fallback);
    });
  };
  restart();
  return restart;
}

// Starts the link, and gives its first message. Unset if it closes, or the peer is silent for
// `patience`. `on_opening` is as for the link.
Future<std::optional<Bytes>> FirstMessage(Link& link, Duration patience,
                                          std::function<void()> on_opening = {});

// The same for one request, on a link of its own.
Task<std::optional<Bytes>> AskOnce(Transport& transport, std::string address, PeerService service,
                                   Bytes request, Duration patience,
                                   std::function<void()> on_opening = {});

}  // namespace varve
