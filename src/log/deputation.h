// The rules by which a panel may vouch in the place of a look at the gate. They do no I/O.
#pragma once

#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "layers/panel.h"
#include "time/evidence/timeline.h"

namespace varve {

// A panel vouches only this long after a look that found its gate open. So whoever closes the gate
// and then waits as long has ended the panel, even if none of its members can be reached (D5).
inline constexpr Duration kLongestVouching = 30s;
inline constexpr Duration kTimeToOutwait = kLongestVouching + kLongestVouching / kDriftDivisor;

// Which panel a leader's records name, and when it may be asked. A candidate need only dismiss the
// panel of the log's last record, because the leader asks none but that of the last record that it
// has sent, and only once the store's gate has confirmed a record that names it (D1).
class Deputation {
 public:
  explicit Deputation(int64_t epoch) : newest_{epoch, 0} {}

  // Has the next record name these, or nobody if there are none.
  void Appoint(std::vector<Panel::Seat> seats, bool durable = false);
  // This panel has been refused. If it is still wanted, the next record names it anew.
  void OnDismissed(PanelId id);
  // A seat of this panel lacks a batch, so it can hold no more. It still vouches until it has been
  // named anew.
  void OnBroken(PanelId id);
  // Every seat has synced the entry with this number. Later records that name the panel say so, and
  // a disk that lacks it is then known to be old (H7).
  void OnSynced(PanelId id, uint64_t number);
  // The greatest such number, or zero.
  uint64_t SyncedBy(PanelId id) const;

  // What the record that is about to be sent names. A leader's `last` names nobody.
  const std::optional<Panel>& OnSend(Slot slot, bool last);
  void OnConfirmed(Slot slot);

  // The panel that may be asked now, if any.
  const Panel* sitting() const;
  // The durable panel that may be given the batches up to this slot now, if any. Every record
  // before that slot will name it, since a candidate looks for them only on the last record's panel
  // (H4).
  std::optional<PanelId> Entrust(Slot slot);
  // Whether the last record sent names a panel that has been refused.
  bool dismissed() const { return named_ && dismissed_; }
  // Whether the last record sent gives this process a seat.
  bool Names(ProcessId process) const;

 private:
  bool WantsChange() const;

  PanelId newest_;
  std::vector<Panel::Seat> wanted_;
  bool wants_durable_ = false;
  std::optional<Panel> named_;
  Slot named_from_;
  Slot confirmed_;
  bool dismissed_ = false;
  bool broken_ = false;
  Slot entrusted_;
  bool draining_ = false;  // It gets no more, so that a record can soon name another.
};

// What one process has promised. It needs no disk, since no later process takes its seats (D3).
// Any thread may call.
class Oath {
 public:
  explicit Oath(ProcessId process) : process_(process) {}

  ProcessId process() const { return process_; }
  bool Vouches(PanelId id) const;
  // If this process has a seat, it never again vouches for that panel or an earlier one.
  bool Dismiss(const Panel& panel);

 private:
  const ProcessId process_;
  mutable std::mutex mutex_;
  PanelId dismissed_;
};

// Such as "n0, n1, n2".
std::string NamesOf(std::span<const Panel::Seat> seats, std::string_view separator = ", ");
// For an operator, when no node can dismiss the panel of these nodes.
std::string WhyNoTakeover(std::string_view names);

}  // namespace varve
