#pragma once

#include <atomic>
#include <memory>

#include "base/task.h"
#include "cluster/context/context.h"
#include "cluster/deputies/deputies.h"
#include "log/epochs.h"

namespace varve {

// Makes all of a leader's looks at its gate. Each that finds it open proves, with no clock, that
// this node still led when the look began (F3). Any thread may call.
class Gate : public std::enable_shared_from_this<Gate> {
 public:
  Gate(NodeShared& shared, GateId id) : shared_(shared), id_(id) {}

  // As LookAtGate. Deputies answer in the store's place, if they can (D2).
  Task<Status> Look();
  // The same, whatever deputies say.
  Task<Status> LookInStore(Future<Done> marked = Future<Done>::Ready({}));

  Epoch epoch() const { return id_.epoch; }
  Deputies& deputies() { return deputies_; }

  // The store's date, for a proof. Zero if the log may lack a freeze of this machine, since the
  // store's clock may have stopped too.
  Timestamp ProofDate() const;
  // The log shows every long freeze that had been noticed by `noticed_at`.
  void OnFreezesLogged(Instant noticed_at) { freezes_logged_ = noticed_at; }

 private:
  NodeShared& shared_;
  const GateId id_;
  Deputies deputies_{shared_, id_};
  std::atomic<Instant> freezes_logged_ = Now();
};

}  // namespace varve
