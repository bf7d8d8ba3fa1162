#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>

#include "base/async.h"
#include "layers/view_cell.h"
#include "proposal/proposal.h"

namespace varve {

// Has a leader delete the rows that have expired, so that the log shows their end and their room
// comes back. No answer rests on it: a row is absent from its expiry on, deleted or not (E1). It
// walks the timers in order, and proposes deletes that the judge makes only if the row has expired
// by then (E3).
class Reaper {
 public:
  // Of its proposals. No node draws this as its origin, in practice.
  static constexpr uint64_t kOwnOrigin = 0;

  struct Handlers {
    std::function<ClusterTime()> read_clock;
    std::function<void(Proposal)> propose;
    // Has a batch closed soon. An idle log would go on serving the timestamp before an expiry.
    std::function<void()> write_soon;
  };

  // It reads on `reading`, and takes up where the View's horizon of timers says.
  Reaper(const ViewCell& views, Executor& reading, Handlers handlers);

  // Call with each batch's verdicts, once the View shows them.
  void OnApplied(std::span<const Verdict> verdicts);
  // Every timer that is due by this has been dealt with in a confirmed batch.
  Timestamp horizon() const;

 private:
  void Answer(const Verdict& verdict);
  Task<> Loop();
  // Deals with some timers, and says whether more are due already.
  Task<Result<bool>> ReapSome(bool hurried);
  Future<Result<Receipt>> Propose(Proposal proposal);

  const ViewCell& views_;
  Executor& reading_;
  Handlers handlers_;
  // The first timer that may be unhandled. It is never after one that is.
  std::string next_;
  // The first timer that has been applied since the walk last took a View.
  std::string first_new_;
  uint64_t sequence_ = 0;
  std::map<uint64_t, Promise<Result<Receipt>>> awaited_;  // By sequence.
  Signal wake_;
  TaskScope tasks_;
};

}  // namespace varve
