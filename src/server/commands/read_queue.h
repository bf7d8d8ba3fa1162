#pragma once

#include <span>
#include <string>
#include <vector>

#include "server/commands/command.h"

namespace varve::resp {

// Like point reads that a connection has sent in a row. They share one snapshot and one pass over
// the layers, for as long as their rows are in memory.
class ReadQueue {
 public:
  bool empty() const { return keys_.empty(); }

  // False if the read must wait until the queue is shorter, or empty.
  bool TryAdd(const PointRead& read);

  // Starts to read the first of the queue, and perhaps more. Pass the result to Answer.
  Task<Result<Entries>> ReadSome(Session& session) const;
  // Replies to the reads that `found` covers, and drops them. An error is the first one's.
  void Answer(const Result<Entries>& found, Client& client);

 private:
  When when_;
  PointRead::Teller tell_ = nullptr;
  std::vector<std::string> keys_;
  // How many to look up at once. It shrinks where rows are not in memory, since the search for
  // those behind such a row is wasted.
  size_t width_ = Search::kGroupSize;
};

}  // namespace varve::resp
