#include "cluster/following/previews.h"

#include <algorithm>

#include "base/hooks.h"

namespace varve {
namespace {

// Far more records than a leader may have unconfirmed.
constexpr size_t kMostPreviews = 256;

constexpr auto kSlotOf = [](const auto& entry) { return entry.push.position.slot; };

}  // namespace

Previews::Previews(NodeContext& node, std::function<void(Slot)> on_staged)
    : node_(node), on_staged_(std::move(on_staged)) {}

Status Previews::Add(Push push) {
  if (entries_.size() == kMostPreviews) {
    return Error{ErrorCode::kCorrupt, "too many records were previewed and never released"};
  }
  entries_.push_back({std::move(push)});
  if (staging_.empty()) staging_.Spawn(StageAll());
  return kOk;
}

std::optional<Push> Previews::Find(Slot slot) const {
  const auto entry = std::ranges::find(entries_, slot, kSlotOf);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->push);
}

Result<Record> Previews::Unseal(const Push& push) const {
  const auto entry = std::ranges::find(entries_, push.position.slot, kSlotOf);
  if (entry != entries_.end() && entry->record && entry->push.position == push.position) {
    return *entry->record;
  }
  return UnsealRecord(node_.shared.environment.storage.cluster, push.position, push.object);
}

void Previews::ForgetUpTo(Slot slot) {
  std::erase_if(entries_, [slot](const Entry& entry) { return kSlotOf(entry) <= slot; });
}

// A record that is damaged is reported when it is released.
Task<> Previews::StageAll() {
  for (;;) {
    co_await Yield();
    const auto next = std::ranges::find(entries_, false, &Entry::begun);
    if (next == entries_.end()) co_return;
    next->begun = true;
    const Slot slot = kSlotOf(*next);
    if (const Result<Record> record = Unseal(next->push); record.ok()) {
      next->record = *record;
      co_await node_.replica.Stage(*record);
      if (PLANTED_BUG("preview_shown_at_once")) node_.replica.tailer().Offer(*record);
    }
    on_staged_(slot);
  }
}

}  // namespace varve
