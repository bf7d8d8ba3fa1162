#include "log/deputation.h"

#include <algorithm>
#include <ranges>

#include <fmt/ranges.h>

#include "base/hooks.h"

namespace varve {
namespace {

bool HasSeat(const Panel& panel, ProcessId process) {
  return std::ranges::count(panel.seats, process, &Panel::Seat::process) > 0;
}

}  // namespace

void Deputation::Appoint(std::vector<Panel::Seat> seats, bool durable) {
  wanted_ = std::move(seats);
  wants_durable_ = durable;
}

void Deputation::OnDismissed(PanelId id) { dismissed_ |= id == newest_; }

void Deputation::OnBroken(PanelId id) { broken_ |= id == newest_; }

void Deputation::OnSynced(PanelId id, uint64_t number) {
  if (named_ && named_->id == id) named_->synced = std::max(SyncedBy(id), number);
}

uint64_t Deputation::SyncedBy(PanelId id) const {
  return named_ && named_->id == id ? named_->synced.value_or(0) : 0;
}

bool Deputation::WantsChange() const {
  if (!named_) return !wanted_.empty();
  return named_->seats != wanted_ || named_->durable.has_value() != wants_durable_ || dismissed_ ||
         broken_;
}

const std::optional<Panel>& Deputation::OnSend(Slot slot, bool last) {
  if (last) wanted_.clear();
  draining_ =
      WantsChange() && slot < entrusted_ && !PLANTED_BUG("panel_changed_before_its_batches");
  if (draining_ || !WantsChange()) return named_;
  named_.reset();
  if (wanted_.empty()) return named_;
  ++newest_.serial;
  named_ = Panel{.id = newest_, .seats = wanted_, .lapses_after = kLongestVouching};
  if (wants_durable_) named_->durable = true;
  named_from_ = slot;
  dismissed_ = broken_ = false;
  return named_;
}

void Deputation::OnConfirmed(Slot slot) { confirmed_ = slot; }

const Panel* Deputation::sitting() const {
  const bool confirmed = confirmed_ >= named_from_ || PLANTED_BUG("panel_sits_unconfirmed");
  return named_ && confirmed && !dismissed_ ? &*named_ : nullptr;
}

std::optional<PanelId> Deputation::Entrust(Slot slot) {
  const Panel* const panel = sitting();
  if (panel == nullptr || !panel->durable || broken_ || draining_) return std::nullopt;
  entrusted_ = std::max(entrusted_, slot);
  return panel->id;
}

bool Deputation::Names(ProcessId process) const { return named_ && HasSeat(*named_, process); }

bool Oath::Vouches(PanelId id) const {
  const std::lock_guard lock(mutex_);
  return id > dismissed_;
}

bool Oath::Dismiss(const Panel& panel) {
  if (!HasSeat(panel, process_) && !PLANTED_BUG("dismissed_by_namesake")) return false;
  const std::lock_guard lock(mutex_);
  dismissed_ = PLANTED_BUG("oath_goes_back") ? panel.id : std::max(dismissed_, panel.id);
  return true;
}

std::string NamesOf(std::span<const Panel::Seat> seats, std::string_view separator) {
  return fmt::to_string(fmt::join(seats | std::views::transform(&Panel::Seat::name), separator));
}

std::string WhyNoTakeover(std::string_view names) {
  return fmt::format(
      "no node can take over, because the last leader and all its deputies ({}) are unreachable, "
      "have rebooted or have lost their cache directories. Bring back one that has not rebooted, "
      "or "
      "else all of them at their addresses. If that cannot be done, run `varve takeover`",
      names);
}

}  // namespace varve
