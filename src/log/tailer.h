#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "cache/cache.h"
#include "catalog/roots.h"
#include "log/epochs.h"
#include "log/record.h"
#include "log/tail.h"
#include "store/store.h"

namespace varve {

// MinIO holds every request for a record while an upload of it hangs. A read that takes this long
// may be one of those.
inline constexpr Duration kLockPatience = 250ms;

// Follows the log from epoch to epoch, from pushes and from the store. It delivers each record
// once, in order, and only once it is confirmed (L1).
class Tailer {
 public:
  enum class Found : uint8_t {
    kMore,       // Poll again.
    kTail,       // The next slot is unwritten.
    kCollected,  // Restart from the newest root: the next slot is collected, or hopelessly behind.
  };

  // How pushes have been arriving.
  struct Pushes {
    Instant last_at = kLongAgo;
    Duration usual_gap{};
  };

  struct Unconfirmed {
    Record record;
    Instant read_at;
  };

  using Deliverer = std::function<Status(const Record&, Instant read_at)>;

  // If `deliver` fails, nothing more is delivered until a restart. The newest pushes that are
  // ahead of a gap are kept, up to `buffer_bytes`. Far from the tail, it asks `cache` before the
  // store.
  Tailer(Store& store, ClusterId cluster, Roots& roots, size_t buffer_bytes, Deliverer deliver,
         Cache* cache = nullptr);

  // Goes on from just after a root's checkpoint, whose cut is in `epoch`.
  void Restart(const Root& root, Epoch epoch);

  // Takes a record that a leader has confirmed. `spare_bytes` more may be kept ahead of a gap.
  void Offer(Record record, size_t spare_bytes = 0);

  // The leader of this epoch has pushed a batch that its panel confirmed. That counts as the log
  // moving, though the store may show nothing of it for long.
  void NoteHeldBatch(Epoch epoch);

  // Reads some records from the store. Fails with kCorrupt if one is damaged or has been lost.
  Task<Result<Found>> Poll();

  // Lists the log from the next slot on, and the leaders' notes of how far it reached, in case that
  // slot only seems to be unwritten (L6). If the log goes on, next() moves or has_gap() becomes
  // true.
  Task<Status> LookBeyond();

  // Whether the latches bear out that nothing had been confirmed from the next slot on.
  Task<bool> IsProvedEnd();

  // Gives the store's stamps of the unconfirmed records. It goes back to the first of them that a
  // power cut has taken, if any.
  Task<Result<std::vector<Bytes>>> StampUnconfirmed();

  // Delivers this node's own start, and all before it. Its gate has been found open since it was
  // written. `rebuilt` is its tail. False if the tailer must first read on.
  bool ConfirmOwn(const Record& start, std::span<const Record> rebuilt = {});

  // The records that have been read and not delivered.
  const std::deque<Unconfirmed>& unconfirmed() const { return unconfirmed_; }

  // The first slot that has not been read.
  LogPosition next() const { return next_; }
  // No batch that has been read ends after this slot. Its leader may have acknowledged them all.
  Slot last_batch() const;
  // What the last record that has been read names.
  const std::optional<Panel>& last_panel() const {
    return unconfirmed_.empty() ? delivered_panel_ : unconfirmed_.back().record.panel;
  }
  // The same. Unset too if the store has since been copied to one that needs none.
  std::optional<Latches> last_latches() const;
  // Whether the store needs latches and the last epoch has none, so that nothing shows its end.
  bool lacks_latches() const;
  // Of the epoch of the last record that has been delivered.
  GateId gate() const { return GateOf(epoch_, delivered_latches_); }
  const Tail& tail() const { return tail_; }
  const Pushes& pushes() const { return pushes_; }
  // Whether the log is known to go further than it can be delivered yet.
  bool has_gap() const { return reached().Covers(next_) || failure_; }
  // After a poll that found the tail, whether nothing beyond it had been acknowledged.
  bool tail_is_proved() const { return tail_is_proved_; }
  // Whether the next slot's mark was down when it was last read.
  bool next_is_unmarked() const { return unmarked_ == next_; }
  // Whether the store will not say what is in the next slot, and only its mark ends the log there.
  bool next_is_unreadable() const { return unreadable_ == next_; }
  // Whether seats may have confirmed batches beyond the last record that has been read (H5).
  bool may_lack_held_batches() const;
  // Every record that was confirmed before this has been delivered, by the store's evidence alone.
  Instant fresh_at() const { return fresh_at_; }
  // The same, and so has every batch that a panel had confirmed by then (F4, H5).
  Instant complete_at() const { return complete_at_; }

 private:
  // A slot that was still unwritten at some moment.
  struct Absence {
    Slot slot;
    Instant at;
    bool may_lack_held = false;
  };

  // How many confirmed records were still unread at some moment.
  struct Behind {
    int64_t records = 0;
    Instant at;
  };

  // The log has got at least as far as this epoch's number, and this slot.
  struct Extent {
    bool Covers(LogPosition position) const {
      return position.epoch.number < epoch || position.slot <= slot;
    }

    int64_t epoch = 0;
    Slot slot;
  };

  std::optional<Latches> named_latches() const {
    return unconfirmed_.empty() ? delivered_latches_ : unconfirmed_.back().record.latches;
  }
  void NotePush();
  bool LosesGround();
  Record TakeFirstAhead();
  Extent reached() const;
  // Whether LookFor has found this record in the store, or a later one of its epoch.
  bool StoreHas(LogPosition position) const;
  Task<Done> LookFor(LogPosition position);
  std::vector<Future<Done>> StartLooksAhead(TaskScope& scope);
  // For the records from the next on, in order.
  std::vector<Promise<Result<Record>>> StartReads(TaskScope& scope, bool far_behind);
  Task<> ReadInto(Promise<Result<Record>> read, LogPosition position, bool far_behind);
  Task<> GiveUpIfLocked(Promise<Result<Record>> read, LogPosition position);
  Task<Result<Record>> Read(LogPosition position, bool far_behind);
  Task<bool> IsNextUnmarked();
  Task<Result<Found>> Accept(LogPosition position, Result<Record> read, Instant asked_at,
                             Extent reached_then);
  Task<Result<Record>> ReadListed(LogPosition position);
  Task<Result<Found>> OnMissing(Instant asked_at, Extent reached_then);
  // Puts each start's rebuilt records before it. Unset if a checkpoint has replaced some.
  Task<Result<std::optional<std::vector<Record>>>> WithTails(std::vector<Record> starts);
  // Takes the starts that lead on from `epoch_`, with their tails, and forgets the records that
  // they leave out.
  Status Follow(std::vector<Record> starts);
  // Forgets the unconfirmed records from this one on.
  void GoBackTo(LogPosition position);
  void EnterStartedEpochs();
  // The second enters no epoch that starts after the record.
  void Append(Record record);
  void Hold(Record record);
  void Deliver();
  void Complete(const Record& delivered);

  Store& store_;
  ClusterId cluster_;
  Roots& roots_;
  size_t buffer_bytes_;
  Deliverer deliver_;
  Cache* cache_;

  Epoch epoch_;  // Of the last record delivered.
  std::optional<Panel> delivered_panel_;
  std::optional<Latches> delivered_latches_;
  std::optional<Latch> first_turnstile_;  // While it is down, the cluster has had no leader.
  LogPosition next_;
  Slot cut_;  // Where it was restarted.
  Slot confirmed_;
  // By roots and listings. They confirm no record, since it may lie beyond a seal.
  Extent reached_;
  LogPosition stored_;  // A record ahead that the store is known to have.
  Tail tail_;
  Pushes pushes_;
  std::deque<Unconfirmed> unconfirmed_;               // Contiguous, up to `next_`.
  std::deque<Record> starts_;                         // Those ahead of `next_`, with their tails.
  std::map<std::string, std::vector<Record>> tails_;  // By name, until their starts are delivered.
  std::map<Slot, Record> ahead_;
  size_t ahead_bytes_ = 0;
  int64_t read_ahead_ = 1;
  std::optional<Behind> behind_;
  std::deque<Absence> absences_;
  // Those that have been filled, and prove nothing until a batch follows that was closed later.
  std::deque<Absence> incomplete_;
  bool tail_is_proved_ = false;
  // What was last found of the next slot's mark, and of its record.
  std::optional<LogPosition> unmarked_;
  std::optional<LogPosition> unreadable_;
  LogPosition locked_;
  Instant locked_until_ = kLongAgo;
  Instant fresh_at_ = kLongAgo;
  Instant complete_at_ = kLongAgo;
  std::optional<Error> failure_;
};

}  // namespace varve
