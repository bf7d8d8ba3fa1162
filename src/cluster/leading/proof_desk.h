#pragma once

#include <deque>
#include <list>
#include <memory>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/leading/due_writes.h"
#include "cluster/leading/gate.h"
#include "cluster/messages/messages.h"

namespace varve {

// Gives the fresh reads of a leader and of its followers their proofs: the newest confirmed slot
// and an open gate, both seen after the read arrived (F3). All reads that are waiting share a look,
// and looks overlap. It lives on the `proofs` executor, and needs nothing from the protocol's but
// the View, so no record, write or client can hold it up. See ProofLink.
class ProofDesk {
 public:
  // `deposed` is set if a look finds the gate closed.
  ProofDesk(NodeShared& shared, Gate& gate, DueWrites& due_writes, Promise<Error> deposed);

  // Takes a follower's link, on which it will ask.
  void Accept(std::unique_ptr<Link> link);

 private:
  struct Question {
    int64_t tag = 0;
    Instant arrived;
    DueWrites::Reach confirmed;
  };
  struct Asker {
    std::unique_ptr<Link> link;
    Instant heard_at;
    std::deque<Question> open;
  };

  void OnQuestion(Asker& asker, const ProofQuestion& question);
  // Answers the newest question that arrived before `proved_at`. False if there is none.
  bool Answer(Asker& asker, Instant proved_at, Timestamp store_date);
  void Send(Asker& asker, ProofAnswer answer) const;
  Task<> WatchOwnReads();
  void Want(Instant arrived);
  Instant NextLookTime() const;
  Task<> LookLoop();
  Task<> Look();

  NodeShared& shared_;
  const ProofTuning& tuning_;
  Gate& gate_;
  DueWrites& due_writes_;
  Promise<Error> deposed_;
  std::list<Asker> askers_;
  Instant wanted_ = kLongAgo;   // When the newest read or question arrived that wants a look.
  Instant sent_at_ = kLongAgo;  // Of the newest look,
  Instant proved_at_;           // and of the newest that found the gate open.
  Duration look_time_{};
  bool asked_store_ = false;  // The newest look did, and not the deputies.
  int looks_ = 0;             // Under way.
  Signal wake_;
  TaskScope tasks_;
};

}  // namespace varve
