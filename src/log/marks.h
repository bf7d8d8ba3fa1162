#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/async.h"
#include "log/record.h"

namespace varve {

// A leader's supply of marks. Each record names the mark of the next slot, which is raised to that
// slot before the slot is confirmed. So a mark that is lower proves where the log ends (L12).
class Marks {
 public:
  // The marks of one record.
  struct Pair {
    Latch own;
    Latch next;
  };

  // `first` are those of the epoch's start. It makes more when it runs short, up to `most`, and
  // awaits `make_room` if a full store leaves it too few to go on.
  Marks(Store& store, ClusterId cluster, const std::vector<Latch>& first, size_t most,
        std::function<Task<Status>()> make_room);

  // For the next record. It waits while all are in use.
  Future<Pair> Take();
  // Takes back a record's own mark once that has been raised. If the store was sent several copies,
  // a late one could lower it again, so it is replaced.
  void Return(Latch mark, Copies sent);

 private:
  void HandOut();
  Task<> KeepStocked();

  Store& store_;
  const ClusterId cluster_;
  const size_t most_;
  const std::function<Task<Status>()> make_room_;
  Latch next_;
  std::vector<Latch> free_;
  size_t stock_;  // Free, in use, and the next.
  size_t wanted_;
  std::deque<Promise<Pair>> takers_;
  std::vector<std::string> spent_;
  Signal lacking_;
  TaskScope tasks_;
};

}  // namespace varve
