#pragma once

#include <deque>

#include "sim/cluster/machine.h"
#include "sim/run/history.h"
#include "sim/run/plan.h"
#include "sim/run/store_recorder.h"

namespace varve::sim {

// What the clients, the faults and the checks of one run share.
class Stage : public Deployment {
 public:
  // Starts every machine.
  Stage(uint64_t seed, Plan drawn);

  // For the checks that follow the faults. Clients and faults have streams of their own.
  Random& random() { return world().random(); }
  Machine& AnyMachine() { return random().Pick(machines); }
  // The leader of the newest epoch, or if none thinks that it leads, any machine.
  Machine& Leader();

  // Notes horizons and checkpoints for ever, and that no two nodes hold a lease.
  Task<> Watch();

  // Puts a fault that begins now in the history, where it can excuse errors. An empty `node` means
  // every node. Faults of the store, and kills, are noted without this.
  void Note(Harm harm, std::string node, WorldTime length, std::string subject = "");

  const Plan plan;
  History history;
  StoreRecorder recorder{*this, plan, history};
  std::deque<Machine> machines;

 private:
  // Records what the View says of batches that took effect late, for CheckReads to verify.
  void NoteHolds(const View& view);
  Machine& CurrentMachine();
  void NoteBranch(std::string_view branch);
  // Call as the current process looks to the roots for a reader's sake, and as it jumps.
  void NoteRescue(bool jumped);
  void Inspect(Machine& machine);
  void InspectTimeline(const View& view);

  std::map<const Process*, Timestamp> horizons_;
  Timestamp dated_ts_;
  std::map<const Process*, Instant> alarms_;
  // The epoch that each process follows, and its checkpoint when it came from an earlier one.
  std::map<const Process*, std::pair<int64_t, std::optional<CheckpointId>>> joined_;
  std::map<const Process*, int> paced_fills_;
  std::map<const Process*, Timestamp> rescued_from_;  // What each had applied then.
};

}  // namespace varve::sim
