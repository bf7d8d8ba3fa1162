#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/async.h"
#include "flow/tuning.h"
#include "layers/view_cell.h"
#include "log/log_writer.h"
#include "sequencer/administration.h"
#include "sequencer/admission.h"
#include "sequencer/batch_builder.h"
#include "sequencer/census.h"
#include "sequencer/cut_policy.h"
#include "sequencer/held_tail.h"
#include "sequencer/judge.h"
#include "sequencer/reaper.h"
#include "sequencer/reserve.h"
#include "sequencer/retention.h"
#include "sequencer/throttle.h"
#include "time/cluster_clock.h"
#include "time/lost_time.h"

namespace varve {

// Puts one epoch's commands in order. It gives each a timestamp, has the Judge or Administration
// decide it, and writes the BatchBuilder's batches to the log. Empty ones show that it is alive.
class Sequencer {
 public:
  struct Handlers {
    // Must apply the record and publish the View. `closed` is the newest batch's time, as the
    // clock gave it at `closed_at`.
    std::function<void(const Confirmation&, ClusterTime closed, Instant closed_at)> on_confirmed;
    // The same for a batch that the panel has confirmed.
    std::function<void(const HeldBatch&, ClusterTime closed, Instant closed_at)> on_held;
    // Must stop all use of the lease.
    std::function<void()> on_handover;
    // As for LogWriter.
    std::function<Task<Status>(Future<Done> marked)> look_at_gate;
    std::function<std::optional<Panel>(Slot, bool last)> name_panel;
    std::function<Future<Done>(const Confirmation&)> on_passed;
    // As for HeldTail.
    std::function<std::optional<PanelId>(Slot)> entrust;
    std::function<Future<bool>(PanelId, Slot confirmed, std::vector<SeatEntry>)> hold;
    // Whether reads would rely on a lease, so that records must state one (F11).
    std::function<bool()> takes_leases;
    // Whether the monotonic clock may lately have missed a freeze.
    std::function<bool()> may_have_thawed;
    // Whether a panel sits, and a look by it, as for Admission.
    std::function<bool()> has_deputies;
    std::function<Task<Status>()> ask_deputies;
    // Says whether any write with a NOTAFTER has arrived, and is not yet judged.
    std::function<void(bool)> on_not_afters_wait;
    // A write that `arrived` then is about to get a timestamp above `after`, and its deadline
    // passes at `due`. Not called if the batch has such a write already that came, and is due, as
    // soon.
    std::function<void(Timestamp after, Instant arrived, Instant due, DeadlineKind)> on_deadline;
    // As Purger::Poll.
    std::function<Result<bool>(const PurgeRange&)> poll_purge;
  };

  // The newest View must have applied the start just before `first`. `pace` is what the election
  // found.
  Sequencer(const Storage& storage, Executor& background, const ViewCell& views,
            const Census& census, Reserve& reserve, const Tuning& tuning, LogPosition first,
            StorePace pace, std::optional<Latches> latches, Handlers handlers);

  // Runs until the epoch is over, and says why it is.
  Task<std::string> Run();

  void OnDeposed(const Error& why);
  // Deputies have vouched. While they do, a leader serves reads however long the store stalls.
  void OnVouched() { vouched_at_ = Now(); }
  // For how long a look that finds the gate open shows that this leader is in touch with the store.
  Duration ServingTime() const;

  // Its verdict will be in the log, unless the epoch ends first.
  void Propose(Proposal proposal);
  // Commits a checkpoint with the next batch.
  void Announce(CheckpointRef checkpoint);
  // Has a record written soon, and gives a slot that nothing has been sent to yet.
  Slot WriteSoon();
  // Takes no more writes, and ends once the rest are confirmed. An empty name lets any node take
  // over.
  void HandOver(Successor successor);
  // Whether the timeline shows every freeze that OnFrozen was told of.
  bool HasLoggedFreezes() const { return clock_.HasLoggedFreezes(views_.Load()->dated_ts); }
  // Has a cut marked soon, at or after the timestamp that it gives.
  Timestamp AskForCut();
  // When a client last asked for a checkpoint.
  Timestamp cut_asked_ts() const { return cuts_.asked_ts(); }
  // The machine is known to have been frozen for long.
  void OnFrozen() { clock_.OnFrozen(); }
  // Call after a pickup, which may have made room in ingest, and when the reserve changes.
  void OnLayersChanged();

 private:
  void Wake() { wake_.Notify(); }
  Admission::Witness WitnessFor(Deadline deadline) const;
  // Decides a command of pins, settings, checkpoints or the lead. These wait behind no commit.
  Verdict DecideOther(const Proposal& proposal, Instant arrived);
  Result<Receipt> Administer(const Command& command, Instant arrived);
  // Judges the commits that may go now, and says when more may go.
  Instant Admit();
  Verdict Decide(Proposal proposal, Instant arrived, const View& view);
  // Call before the command gets its timestamp. Fails if its deadline may have passed unseen, and
  // otherwise has fresh reads wait for it from then on (W8, F13).
  Status WatchDeadline(const Command& command, Instant arrived);
  void HearStore();
  void AddVerdict(Verdict verdict);
  bool IsHandoverDue() const;
  // Whether batches are left to a durable panel, if one sits.
  bool UsesPanel() const;
  bool IsHeld() const { return UsesPanel() && tail_.has_holders(); }
  Instant SealTime() const;
  // When to send the record that batches are gathering in.
  Instant RecordTime() const;
  void SendRecord();
  void Seal();
  void WarnIfTooSlow();
  double LogShareUsed(const Cut& since) const;
  void MarkCut(const View& view, Instant now);
  // Whether a checkpoint would give a full store some room back.
  bool CutFreesRoom(const View& view) const;
  void OnStored(const Confirmation& stored);
  void OnConfirmed(const Confirmation& confirmation);
  void ConfirmHeld();
  // Call once the oldest unconfirmed batch has been applied.
  void ForgetOldest();
  size_t UnrecordedBytes() const { return batches_.unconfirmed_bytes() + tail_.held_bytes(); }

  const Store& store_;
  const ViewCell& views_;
  const Census& census_;
  Reserve& reserve_;
  const Tuning& tuning_;
  const Epoch epoch_;
  Handlers handlers_;

  ClusterClock clock_;
  LostTime lost_time_;
  StandstillWatch standstills_{views_.Load()->applied};
  ClusterState state_;  // As sequenced: ahead of the View's.
  bool state_changed_ = false;
  Judge judge_;
  Administration administration_{state_, standstills_, census_, views_.Load()->leadership->name,
                                 epoch_.number};
  Throttle throttle_;
  BatchBuilder batches_;
  CutPolicy cuts_{state_, tuning_.generation_bytes};

  // For each kind in the open batch: the first to pass, and when its write arrived.
  std::map<DeadlineKind, std::pair<Timestamp, Instant>> open_deadlines_;
  HeldTail tail_;
  // The newest batch that has been confirmed, and when it was closed.
  std::pair<ClusterTime, Instant> confirmed_{{}, kLongAgo};
  Instant record_sent_at_ = kLongAgo;
  Instant vouched_at_ = kLongAgo;
  Instant warned_at_ = kLongAgo;

  std::optional<Successor> successor_;
  bool sealed_last_ = false;
  std::optional<std::string> ending_;
  Signal wake_;
  Admission admission_;
  LogWriter writer_;
  Reaper reaper_;
};

}  // namespace varve
