#pragma once

#include <atomic>
#include <memory>

#include "base/async.h"
#include "cluster/replica/freezes.h"
#include "proposal/proposal.h"

namespace varve {

// Whether a connection's client still waits. Its session and all its commands share one.
struct ClientWait {
  // The node had lost its leader, and reached one `at` that time. A client that had closed by then
  // has given up.
  void NoteReconnection(Instant at) {
    if (closed_at.load() < at) gave_up = true;
  }

  std::atomic<bool> gave_up = false;
  std::atomic<Instant> closed_at = Instant::max();
};

// A client's command, handed from a serving thread to the protocol thread.
struct Submission {
  // The leader's deadline is this much earlier than ours, so that its refusal is back in time.
  static constexpr Duration kVerdictTime = 600ms;

  // Whether it may have waited in this process through a long freeze of the machine (F10).
  bool MayBeStale(const Freezes& freezes) const { return arrived <= freezes.long_noticed_at(); }
  // When the client must have its answer. For a command that may be stale, that time has passed.
  Instant AnswerBy(const Freezes& freezes) const {
    return MayBeStale(freezes) ? arrived : deadline;
  }
  // The leader refuses it after this. For a command that was given up, that time has passed.
  Instant JudgeBy(const Freezes& freezes) const {
    return (client_wait && client_wait->gave_up ? arrived : AnswerBy(freezes)) - kVerdictTime;
  }
  // Whether its client has closed since then, at a moment that fits a timeout.
  bool ClosedSince(Instant moment) const {
    const Instant closed_at = client_wait ? client_wait->closed_at.load() : Instant::max();
    return closed_at > moment && closed_at != Instant::max();
  }

  Proposal proposal;
  // It had reached this process by then.
  Instant arrived;
  Instant deadline;
  std::shared_ptr<ClientWait> client_wait;
  // It may be refused early while the cluster is overloaded. See PipelineDepth.
  bool surplus = false;
  Promise<Result<Receipt>> answer;
  // If set, it is filled from the verdict before a receipt is given.
  std::shared_ptr<WrittenNumbers> numbers;
};

}  // namespace varve
