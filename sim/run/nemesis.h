#pragma once

#include <vector>

#include "sim/run/stage.h"

namespace varve::sim {

// Starts faults at random for the plan's duration. They overlap, and each undoes itself.
class Nemesis {
 public:
  explicit Nemesis(Stage& stage);
  ~Nemesis();

  // Whether the last fault is over. Every machine is then running.
  bool finished() const { return scope_.empty(); }
  uint64_t faults() const { return faults_; }

 private:
  using Fault = Task<> (Nemesis::*)(Machine& victim, Duration length);

  Task<> Run();
  void Strike(Machine& victim, Random& random);
  // Now and then holds the task, or strikes its node just there.
  Duration AtPausePoint(Process& process);
  // Notes from when the faults so far can excuse a cluster that doubts its clock.
  void NoteClockErrors();
  Task<> Partition(std::vector<std::pair<std::string, std::string>> blocks, Duration length);

  Task<> Kill(Machine& victim, Duration length);
  Task<> Terminate(Machine& victim, Duration length);
  Task<> Freeze(Machine& victim, Duration length);
  Task<> FreezeWithClock(Machine& victim, Duration length);
  Task<> FreezeThePanel(Machine& victim, Duration length);
  Task<> FreezeInARace(Machine& victim, Duration length);
  Task<> FreezeBehindARoot(Machine& victim, Duration length);
  void Thaw(Machine& victim, Process& process);
  Task<> Isolate(Machine& victim, Duration length);
  Task<> SplitNetwork(Machine& victim, Duration length);
  Task<> BreakLinks(Machine& victim, Duration length);
  Task<> SlowNetwork(Machine& victim, Duration length);
  Task<> StepClocks(Machine& victim, Duration length);
  Task<> CutOffFromStore(Machine& victim, Duration length);
  Task<> StallStore(Machine& victim, Duration length);
  Task<> DegradeStore(Machine& victim, Duration length);
  Task<> FillStore(Machine& victim, Duration length);
  Task<> TrapRequests(Machine& victim, Duration length);
  Task<> TakeDrivesInTurn(Machine& victim, Duration length);
  Task<> HideNewest(Machine& victim, Duration length);
  Task<> GarbleReads(Machine& victim, Duration length);
  Task<> CutPower(Machine& victim, Duration length);
  // These are for durable panels.
  Task<> FailSeat(Machine& victim, Duration length);
  Task<> CutSeatsPower(Machine& victim, Duration length);
  Task<> KillBehindAStall(Machine& victim, Duration length);

  Stage& stage_;
  // When each fault begins, its victim, kind and length.
  Random schedule_ = stage_.world().Stream("faults");
  // Which tasks are held at pause points, and the faults that strike there.
  Random stalls_ = stage_.world().Stream("stalls");
  // What a fault draws once it has begun.
  Random random_ = stage_.world().Stream("faults' details");
  std::vector<Fault> kinds_;
  uint64_t faults_ = 0;
  bool striking_ = !stage_.plan.calm;
  TaskScope scope_;
};

}  // namespace varve::sim
