#pragma once

#include <mutex>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/deputies/own_seat.h"
#include "cluster/deputies/seating.h"
#include "cluster/deputies/store_looks.h"
#include "log/deputation.h"
#include "log/epochs.h"

namespace varve {

// A leader's deputies. It has the followers that Seating picks named in records, and has them
// vouch. With too few, it names none, and the store answers.
class Deputies {
 public:
  Deputies(NodeShared& node, GateId gate);

  // Any thread may call these. They are as for Deputation.
  std::optional<Panel> OnSend(Slot slot, bool last);
  void OnConfirmed(Slot slot);
  std::optional<PanelId> Entrust(Slot slot);
  bool sitting() const;
  bool dismissed() const;

  // The rest is for the `proofs` executor. Deputies are enlisted only while this runs.
  Task<Done> RunUntil(Promise<Done> ended);
  // Promises what LookAtGate does. It asks the store only if no panel sits, or one is late or
  // refuses.
  Task<Status> Look();
  // Sets `held` to true once every seat of that panel has synced these entries and all before them,
  // while it may still vouch (H2, H9). Call it in the order of the entries.
  void Hold(PanelId panel, Slot confirmed, std::vector<SeatEntry> entries, Promise<bool> held);

 private:
  // The sitting panel, and a link to each of its deputies. Unset if one is missing.
  std::optional<std::pair<PanelId, std::vector<DeputyLink*>>> Sitting();
  // Gives whether all have vouched, and says so in `all` too.
  Task<bool> Gather(PanelId panel, std::vector<Future<std::optional<bool>>> answers,
                    int64_t question, Promise<bool> all);
  // Whether no machine of the panel is known to have stood still since the gate was found open.
  bool IsAwake();
  Task<> AwaitSeats(OwnSeat& own, HoldEntries request, std::vector<DeputyLink*> links,
                    Promise<bool> held);
  void OnRefused(PanelId panel);
  void OnBroken(PanelId panel);
  Task<> TakeOwnSeat();
  Task<> KeepEnlisted();
  void Review();
  void WarnIfShort(size_t enlisted);
  Task<> WatchGate();
  size_t wanted() const;

  NodeShared& node_;
  const GateId gate_;
  mutable std::mutex mutex_;
  Deputation deputation_{gate_.epoch.number};  // The mutex guards only this.
  Seating seating_{*node_.environment.transport, node_.self, [this] { changed_.Notify(); }};
  Status own_seat_ = Error{ErrorCode::kUnavailable, "its cache disk is slow"};
  // While RunUntil runs.
  std::optional<OwnSeat> own_log_;
  TaskScope holds_;
  uint64_t holds_sent_ = 0;
  bool gate_closed_ = false;
  Instant gate_open_at_ = Now();
  const std::shared_ptr<StoreLooks> looks_;
  Instant warn_at_;
  Signal changed_;
};

}  // namespace varve
