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
#include "log/clock_trail.h"
#include "log/record.h"
#include "log/roots.h"
#include "store/store.h"

namespace varve {

// Follows the log across fences, from pushes and from the store. It delivers each record once, in
// order, and only once it is confirmed (L1).
class Tailer {
 public:
  enum class Found : uint8_t {
    kMore,       // Poll again.
    kTail,       // The next slot is unwritten.
    kCollected,  // Restart from the newest root: the next slot is collected, or hopelessly behind.
  };

  // The last record read, confirmed or not.
  struct Tail {
    Instant read_at = kLongAgo;
    Duration lease{};
    std::optional<std::string> handover;
    bool is_fence = false;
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

  // Reads some records from the store. Fails with kCorrupt if one is damaged or has been lost,
  // and with kFull if the twin of this node's own fence does not fit.
  Task<Result<Found>> Poll();

  // Looks in the store for records that prove that the next slot was written (L6). If there are
  // any, has_gap() becomes true. It also reads the unconfirmed records again, and goes back to one
  // that a power cut has taken. Otherwise it does as CheckFences.
  Task<Status> LookBeyond();

  // Gives each unconfirmed record its twin, or goes back to the first whose twin is something else.
  // It follows LookBeyond, and comes before anything is built on those records (L12).
  Task<Status> TwinUnconfirmed();

  // The records that have been read and not delivered. The next leader's fence will confirm them.
  const std::deque<Unconfirmed>& unconfirmed() const { return unconfirmed_; }

  // Says that the store has answered this node's create of `fence`. If it is the one in its slot,
  // it is durable, and the next poll gives it its twin and confirms the records before it. `is_new`
  // says that the create found the slot empty.
  void OnOwnFence(const Record& fence, bool is_new = false);

  // Whether a leader's last records are all that is undelivered.
  bool ends_unconfirmed() const { return !unconfirmed_.empty() && fences_.empty() && !has_gap(); }
  // Confirms those, as this node's fence would have, if the log still ends at `end`. The caller has
  // waited out their lease, and then had a create of its own answered (L11).
  Task<Status> ConfirmUpTo(LogPosition end);

  // Checks the fences that have been read since a leader last confirmed a record (L10). After
  // kCorrupt, nothing more is delivered until a restart.
  Task<Status> CheckFences();

  // The first slot that has not been read.
  LogPosition next() const { return next_; }
  const Tail& tail() const { return tail_; }
  const Pushes& pushes() const { return pushes_; }
  // Whether a record that is known to be confirmed cannot be delivered yet.
  bool has_gap() const { return reached() >= next_.slot || failure_; }
  // Everything acknowledged before this has been delivered, by the store's evidence alone (F4).
  Instant fresh_at() const { return fresh_at_; }
  // What has been delivered tells of any time that the cluster's clock lost before this (F9).
  Instant timed_at() const { return trail_.timed_at(); }

 private:
  // A slot that was still unwritten at some moment.
  struct Absence {
    Slot slot;
    Instant at;
  };

  // How many confirmed records were still unread at some moment.
  struct Behind {
    int64_t records = 0;
    Instant at;
  };

  bool LosesGround();
  Record TakeFirstAhead();
  Slot reached() const { return std::max(confirmed_, reached_); }
  // Whether LookFor has found this record in the store, or a later one of its epoch.
  bool StoreHas(LogPosition position) const;
  Task<Done> LookFor(LogPosition position);
  Task<Result<Record>> Read(LogPosition position, bool far_behind);
  Task<Result<Found>> Accept(LogPosition position, Result<Record> read, Instant asked_at,
                             Slot reached_then);
  Task<Result<Root>> PreferTwin(Record& record);
  Task<Status> Twin(Record record);
  Task<Status> Reread();
  // Forgets the records from this one on, unless it is confirmed.
  void GoBackTo(LogPosition position);
  void Append(Record record);
  void Deliver();

  Store& store_;
  ClusterId cluster_;
  Roots& roots_;
  size_t buffer_bytes_;
  Deliverer deliver_;
  Cache* cache_;

  LogPosition next_;
  Slot confirmed_;
  // A root or a later epoch shows that the log is this long. That confirms no record, since one
  // may stand where a faulty store let it replace a fence (L8).
  Slot reached_;
  LogPosition stored_;  // A record ahead that the store is known to have.
  Tail tail_;
  Pushes pushes_;
  std::deque<Unconfirmed> unconfirmed_;  // Contiguous, up to `next_`.
  std::vector<Record> fences_;           // For CheckFences.
  Epoch own_epoch_;                      // From OnOwnFence.
  std::optional<Record> new_fence_;      // Likewise. It spares the next poll its read.
  LogPosition doubted_;                  // Where it last went back to. A twin may say why.
  std::map<Slot, Record> ahead_;
  size_t ahead_bytes_ = 0;
  int64_t read_ahead_ = 1;
  std::optional<Behind> behind_;
  std::deque<Absence> absences_;
  Instant fresh_at_ = kLongAgo;
  ClockTrail trail_;
  std::optional<Error> failure_;
};

}  // namespace varve
