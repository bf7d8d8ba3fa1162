#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/task.h"
#include "catalog/roots.h"
#include "log/record.h"
#include "log/runoff.h"
#include "log/seat_entry.h"
#include "log/store_pace.h"
#include "log/tailer.h"
#include "table/storage.h"

namespace varve {

// One attempt to begin an epoch: it claims the next number, which closes the leader's gate, makes
// sure that it alone has won that number (L8), finds where the log ended (L6), and writes the
// start. In a store that needs latches those steps only keep rivals apart. There a mark proves the
// end (L12), and a Runoff chooses the start (L13).
class Campaign {
 public:
  enum class Outcome : uint8_t {
    kReadOn,  // The log has moved. Go on once the tailer is at its end again.
    kLost,
    kOverwritten,  // The store let a rival's claim replace this one. Perhaps neither has won.
    kWon,          // The start has been confirmed, and delivered by the tailer.
  };

  // Says whether this panel will never vouch again. If not, it is asked again after a pause.
  using Dismiss = std::function<Task<bool>(Panel)>;

  // What a durable panel held beyond the store's last record.
  struct Recovered {
    std::vector<SeatEntry> entries;
    std::optional<Timestamp> lost_until;  // As in a start.
  };
  // Ends such a panel, in the place of Dismiss, and gives its tail from `end` on (H6, H7). If it
  // gives nothing, it is asked again after a pause.
  using Recover = std::function<Task<Result<std::optional<Recovered>>>(Panel, LogPosition end)>;

  // The name and address are both empty if the epoch is to have no leader. The last two may be null
  // only if no record names a panel.
  Campaign(Store& store, ClusterId cluster, Roots& roots, Tailer& tailer, std::string name,
           std::string peer_address, Dismiss dismiss = {}, Recover recover = {});

  // A member of this panel has already promised, so the campaign need not stop for it.
  void NoteDismissed(std::optional<PanelId> panel) { dismissed_ = panel; }

  // Call when the tailer has just found the end of the log. After a failure, or if the task is
  // cancelled, another call goes on from where this one stopped. If the tailer lacks latches, the
  // caller answers for that being the end.
  Task<Result<Outcome>> Run();

  // Takes an operator's word that the store shows all that it has, in place of the latches' proof.
  void TrustAbsence() { trusts_absence_ = true; }

  int64_t number() const { return epoch_.number; }
  // After a failure, whether there is nothing to go on with.
  bool lost() const { return stage_ == Stage::kLost; }
  // How quick the store's creates were.
  const StorePace& pace() const { return pace_; }

 private:
  // What the start must say of a durable panel's tail, if the store's log ends at `end`.
  struct Ending {
    LogPosition end;
    std::vector<Record> rebuilt;
    std::optional<RebuiltTail> tail;
    std::optional<Timestamp> lost_until;
    bool stored = false;
  };

  enum class Stage : uint8_t { kNew, kClaimSent, kClaimed, kPastDoor, kOverwritten, kLost };

  Task<Status> Claim();
  Task<Status> CheckClaim();
  // Whether the last record's panel, if any, has been ended, and its tail is known.
  Task<Result<bool>> EndPanel(LogPosition end, std::optional<Latches> latches);
  // Sets `end_`, unless the log has moved or the number is lost.
  Task<Status> Seal();
  // The claims of the numbers between `end`'s epoch and this one.
  Task<Result<std::vector<Bytes>>> ReadSkippedClaims(LogPosition end);
  Task<Result<bool>> EndsAt(LogPosition end);
  // Raises the gate of `end`'s epoch, and finds the rounds that choose its successor.
  Task<Status> CloseGate(LogPosition end, std::optional<Latches> latches);
  Task<Result<std::vector<Round>>> LoadRounds(Epoch epoch, bool has_latches);
  // Whether the mark bears that end out. If so, all is ready for the start to be chosen.
  Task<Result<bool>> ProveEnd(LogPosition end, std::optional<Latches> latches);
  // The store shows more of the log than the tailer has found.
  Status Dispute(LogPosition end);
  Task<Status> StoreTail();
  Record OwnStart(LogPosition end) const;
  // Whether the own start has been chosen. If another has, it is written.
  Task<Result<bool>> Choose(Record own);
  Task<Result<Outcome>> Begin(LogPosition end);
  Task<Status> AwaitRival();
  Task<Status> LookOnce(Future<Done> stored, GateId gate);
  Task<Status> Create(std::string name, Bytes bytes, Promise<Done> stored = {});

  Store& store_;
  const ClusterId cluster_;
  Roots& roots_;
  Tailer& tailer_;
  const std::string name_;
  const std::string peer_address_;
  const Dismiss dismiss_;
  const Recover recover_;
  std::optional<PanelId> dismissed_;
  const Epoch epoch_;
  Stage stage_ = Stage::kNew;
  std::optional<LogPosition> end_;  // The first position that no earlier leader can confirm.
  std::optional<Ending> ending_;
  Instant lease_over_at_;
  std::optional<PanelId> ended_panel_;  // As in the start.
  // Where the store last showed more of the log than the tailer had found.
  std::optional<LogPosition> disputed_;
  bool trusts_absence_ = false;
  std::optional<Epoch> closed_;   // The epoch whose gate was last raised.
  std::optional<Runoff> runoff_;  // For that epoch, if it has rounds.
  std::vector<Latch> made_;       // For the new epoch.
  bool chosen_ = false;
  bool started_ = false;
  StorePace pace_;
};

// Writes the VacancyRecord of an epoch that was won with no leader. The tailer must stand just
// after its start.
Task<Status> LeaveVacant(const Storage& storage, const Tailer& tailer);

}  // namespace varve
