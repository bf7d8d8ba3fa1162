#pragma once

#include <string>
#include <vector>

#include "base/async.h"
#include "server/commands/read_queue.h"

namespace varve::resp {

// Reads at given timestamps that wait behind a ReadQueue, whose snapshot they cannot share. While
// that queue waits for a fetch, their rows can be brought into the cache side by side.
class ReadAhead {
 public:
  bool empty() const { return reads_.empty(); }
  size_t bytes() const;

  // False if the read must wait with the connection's other input.
  bool TryAdd(const PointRead& read);
  // Starts the fetches that are not yet started. They decide no answer.
  void Warm(Session& session);
  // Moves as many of the first reads as `queue` takes, which is at least one if it is empty.
  void Feed(ReadQueue& queue);

 private:
  struct Waiting {
    Timestamp ts;
    PointRead::Teller tell;
    std::string key;
    bool warmed = false;
  };

  std::vector<Waiting> reads_;
  TaskScope fetches_;
};

}  // namespace varve::resp
