#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "base/task.h"
#include "log/record.h"
#include "log/store_pace.h"
#include "store/store.h"

namespace varve {

// A record that is durable, as are all before it.
struct Confirmation {
  Record record;
  Bytes object;  // As stored.
  // Just before the first attempt to create it. No other node led then.
  Instant began;
  // No other node can commit before this (F1). It replaces the lease that was held, even a longer
  // one, by the time that `on_confirmed` returns (F2). Unset once the writer has handed over.
  std::optional<Instant> lease_until;
};

// Appends to one epoch's directory, with a few creates in flight, and confirms them in order (L1).
class LogWriter {
 public:
  struct Options {
    size_t record_bytes = 0;
    size_t records_in_flight = 0;
    bool compress = false;
    // No other node can fence the first slot before this.
    Instant leased_until = Instant::max();
    // As the election found it.
    StorePace pace;
    // If set, large records are sealed there, and compressed whatever `compress` says.
    Executor* background = nullptr;
    // If set, it must succeed after the first record is durable, before that is confirmed or a
    // second is sent. kUnavailable asks for another try (L10).
    std::function<Task<Status>()> check_fences;
    // Has returned before any record says that this one is confirmed.
    std::function<void(const Confirmation&)> on_confirmed;
    // If set, a create of this size that found the store full awaits it, and is sent again.
    std::function<Task<>(uint64_t bytes)> make_room;
    // The epoch is over: nothing more will be confirmed.
    std::function<void(const Error&)> on_deposed;
  };

  LogWriter(Store& store, ClusterId cluster, LogPosition first, Options options);

  // Whether to append now. If not, wait for the next confirmation.
  bool has_room() const;
  Slot next_slot() const { return next_.slot; }
  size_t in_flight() const { return in_flight_.size(); }
  // When the oldest unconfirmed record was first sent.
  std::optional<Instant> oldest_attempt() const;

  // Sends an encoded batch, whose records each earn a lease of at least this length.
  void Append(const Bytes& batch, Duration lease);
  // Sends the epoch's last batch. The caller has already stopped relying on its lease (F2).
  void HandOver(const Bytes& batch, Successor successor);

  // Records that become durable between these two are confirmed by Release.
  void Hold() { held_ = true; }
  void Release();
  bool held() const { return held_; }

 private:
  struct Attempt {
    Confirmation confirmation;
    // To fence this slot, a candidate must read the record before it and wait out its lease (F2).
    Instant unfenced_until;
    bool durable = false;
  };

  Duration NextLease() const;
  void WarnIfTooSlow();
  void Split(const Bytes& batch, Duration lease);
  // An epoch's first record goes alone (L10).
  size_t most_in_flight() const { return options_.check_fences ? 1 : options_.records_in_flight; }
  // The end of the lease that the next record earns.
  Instant EarnedUntil(Instant now, Duration lease) const;
  // The longest lease that the leader holds, or will as the records in flight are confirmed.
  Instant LongestHeld() const;
  void SendWaiting();
  void ConfirmDurable();
  Task<Bytes> Seal(const Record& record) const;
  Task<Status> Write(Record record, Bytes object, Instant unfenced_until);
  // One attempt. It sets `has_bid` if a candidate may have bid for the slot.
  Task<Status> CreateRecord(LogPosition position, Bytes object, bool& has_bid);
  Task<Status> Timed(Task<Status> create);
  // Fails with kExists if a later epoch has begun.
  Task<Status> LookForSuccessor();
  Task<Status> CheckFirstRecord(std::string name, bool wary);
  Task<> Create(Attempt& attempt);

  Store& store_;
  ClusterId cluster_;
  Options options_;
  LogPosition next_;
  Slot confirmed_;
  StorePace pace_;
  StorePace listing_pace_;
  Duration lease_setting_ = kLongestLease;
  Instant warned_at_ = kLongAgo;
  Instant longest_lease_ = kLongAgo;  // As the last record to be sent stated it.
  Instant held_until_ = kLongAgo;     // The leader relies on no lease beyond this.
  Instant leased_until_;              // By the records that are confirmed.
  // Until then, a successor that was elected while the lease had lapsed may not yet have written.
  Instant wary_until_ = kLongAgo;
  bool handed_over_ = false;
  Duration time_for_successor_{};
  bool held_ = false;
  bool deposed_ = false;
  std::deque<Record> waiting_;
  std::deque<Attempt> in_flight_;
  TaskScope tasks_;
};

}  // namespace varve
