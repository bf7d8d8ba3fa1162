#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "log/marks.h"
#include "log/record.h"
#include "log/seat_entry.h"
#include "log/store_pace.h"
#include "store/store.h"

namespace varve {

// A record that every later leader will take on, with all before it.
struct Confirmation {
  Record record;
  Bytes object;        // As stored.
  Instant began;       // Just before the first attempt to create it.
  Instant lease_from;  // When the record's lease begins (F1).
};

// Appends to one epoch's directory, with a few creates in flight, and confirms them in order. Each
// record is written and synced, then marked if the epoch has latches, then the gate is looked at,
// and only then is it confirmed (L3).
class LogWriter {
 public:
  struct Options {
    size_t record_bytes = 0;
    size_t records_in_flight = 0;
    std::function<bool()> compresses = [] { return false; };
    // As the election found it.
    StorePace pace;
    // Those that the epoch's start names.
    std::optional<Latches> latches;
    // If set, large records are sealed there, and compressed whatever `compresses` says.
    Executor* background = nullptr;
    // As LookAtGate.
    std::function<Task<Status>(Future<Done> marked)> look_at_gate;
    // As Deputation::OnSend. May be null.
    std::function<std::optional<Panel>(Slot, bool last)> name_panel;
    // Runs for each record, in order, once it is durable and no longer counts as in flight.
    std::function<void(const Confirmation&)> on_stored = [](const Confirmation&) {};
    // Runs for each record, in order, once it and all before it have passed the gate. The record is
    // confirmed when the result is ready.
    std::function<Future<Done>(const Confirmation&)> on_passed = [](const Confirmation&) {
      return Future<Done>::Ready({});
    };
    // Has returned before any record says that this one is confirmed.
    std::function<void(const Confirmation&)> on_confirmed;
    // If set, a create of this size that found the store full awaits it, and is sent again.
    std::function<Task<>(uint64_t bytes)> make_room;
    // The epoch is over: nothing more will be confirmed.
    std::function<void(const Error&)> on_deposed;
  };

  LogWriter(Store& store, ClusterId cluster, LogPosition first, Options options);

  // Whether to append now. If not, wait until a record is stored or confirmed.
  bool HasRoom(Duration lease_setting) const;
  // More records wait to be sent than may be in flight.
  bool is_backed_up() const { return waiting_.size() > options_.records_in_flight; }
  Slot next_slot() const { return next_.slot; }
  size_t in_flight() const { return unconfirmed_.size() - stored_; }
  // When the oldest unconfirmed record was first sent.
  std::optional<Instant> oldest_attempt() const;

  const StorePace& pace() const { return pace_; }

  // Puts an encoded batch in the open record, or in the next ones if it does not fit there, and
  // gives its pieces. Each record states this lease. The first is larger by the bytes of the
  // cluster's state. A late batch changes the state, so if the state took records of its own, it
  // could make every batch late.
  std::vector<SeatEntry> Add(const Bytes& batch, Duration lease, size_t state_bytes = 0);
  // Sends the open record, if it holds anything.
  void Flush();
  // The slot of the open record, unless that is empty.
  std::optional<Slot> open_slot() const;
  // Sends the batch at once.
  void Append(const Bytes& batch, Duration lease, size_t state_bytes = 0);
  // Sends the epoch's last batch. The caller has already stopped relying on its lease (F2).
  std::vector<SeatEntry> HandOver(const Bytes& batch, Successor successor, size_t state_bytes = 0);

 private:
  struct Attempt {
    Slot slot() const { return confirmation.record.position.slot; }

    Confirmation confirmation;
    bool durable = false;  // By its latest create, whose checks (O4) may yet fail.
    bool stored = false;
    std::optional<Latch> mark;  // Until it has been raised.
    int raises = 0;
    bool passed_gate = false;
    std::optional<Future<Done>> confirmable;  // From `on_passed`.
    Promise<Status> looked;  // For that create. Any look that follows it and the mark may set it.
  };

  std::vector<SeatEntry> Split(const Bytes& batch, Duration lease, size_t state_bytes);
  void CloseRecord();
  bool MaySend() const;
  void SendWaiting();
  void PassOnStored();
  void OnPassed();
  Task<> ConfirmPassed();
  Task<Bytes> Seal(const Record& record) const;
  Task<> Create(Attempt& attempt);
  Task<Status> Write(Attempt& attempt);
  Task<Status> TryToWrite(Attempt& attempt);
  // Fails with kExists if the gate is closed.
  Task<Status> MakeRoom(uint64_t bytes) const;
  Task<Status> Mark(Attempt& attempt);
  Task<> LookAfter(Future<Done> stored, Attempt& attempt);
  Task<Status> MarkAndLook(Attempt& attempt);

  Store& store_;
  ClusterId cluster_;
  Options options_;
  LogPosition next_;
  Slot confirmed_;
  std::optional<Instant> lease_from_;  // For the next record.
  StorePace pace_;
  Instant heard_at_ = kLongAgo;  // When a create last succeeded.
  bool deposed_ = false;
  std::vector<BatchPart> open_;
  size_t open_bytes_ = 0;
  uint64_t pieces_ = 0;  // In the whole epoch.
  // As of its last batch.
  Duration open_lease_{};
  Slot open_after_;
  std::deque<Record> waiting_;  // Closed, and not yet sent.
  std::deque<Attempt> unconfirmed_;
  size_t stored_ = 0;  // So many of those, from the first on, are durable.
  std::optional<Marks> marks_;
  TaskScope confirming_;
  TaskScope tasks_;
};

}  // namespace varve
