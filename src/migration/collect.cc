#include "migration/collect.h"

#include <map>
#include <ranges>

#include "log/epochs.h"
#include "migration/old_record.h"

namespace varve::format2 {
namespace {

// The records and twins in one epoch's directory, in order.
using Directory = std::vector<std::pair<LogPosition, std::string>>;

// Above the fence lie only a deposed leader's late records, so this reads few. If one of those has
// replaced the fence, or the epoch is the closing one, the last slot stands in for it.
Task<Result<Slot>> FindFence(Store& store, ClusterId cluster, const Directory& directory) {
  const Slot last = directory.back().first.slot;
  if (directory.front().first.slot == last || IsClosing(directory.back().first.epoch))
    co_return last;
  for (const LogPosition position : directory | std::views::keys | std::views::reverse) {
    const auto held = co_await ReadSlot(store, cluster, position);
    CO_RETURN_IF_ERROR(held);
    // It may be the fence, which must stay.
    if (!*held)
      co_return MakeError(ErrorCode::kUnavailable, "{} was listed, but is missing",
                          RecordName(position));
    if ((*held)->record.fence() != nullptr) co_return position.slot;
  }
  co_return last;
}

// A listing that misses a claim only makes more epochs seem old.
Task<Result<int64_t>> CountOldEpochs(Store& store, ClusterId cluster) {
  CO_ASSIGN_OR_RETURN(const bool has_any, co_await IsOld(store, cluster, {}));
  if (!has_any) co_return 0;
  CO_ASSIGN_OR_RETURN(const std::vector<int64_t> numbers, co_await ListEpochs(store, cluster));
  if (numbers.empty()) co_return Error{ErrorCode::kUnavailable, "the store lists no epoch"};
  co_return numbers.front();
}

// Gives whether nothing is left for a later call.
Task<Result<bool>> DeleteUpTo(Store& store, ClusterId cluster, int64_t old_epochs, Slot last) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kLogPrefix), "", Lane::kBulk));
  std::map<std::pair<int64_t, uint64_t>, Directory> directories;
  for (const auto& [name, size, modified] : objects) {
    const auto position = ParseRecordName(std::string_view(name).substr(0, name.find('.')));
    if (!position || position->epoch.number >= old_epochs) continue;
    if (name != RecordName(*position) && name != TwinName(*position)) continue;
    directories[{position->epoch.number, position->epoch.nonce}].emplace_back(*position, name);
  }

  std::vector<std::string> doomed;
  bool is_all = true;
  for (const Directory& directory : directories | std::views::values) {
    const Result<Slot> fence = co_await FindFence(store, cluster, directory);
    // The damaged object may be the fence, or that may lie below.
    if (fence.Is(ErrorCode::kCorrupt)) continue;
    CO_RETURN_IF_ERROR(fence);
    for (const auto& [position, name] : directory) {
      if (position.slot == *fence) continue;
      is_all &= position.slot <= last;
      if (position.slot <= last) doomed.push_back(name);
    }
  }
  if (!doomed.empty()) CO_RETURN_IF_ERROR(co_await store.Delete(std::move(doomed)));
  co_return is_all;
}

}  // namespace

Task<Status> CollectLogs(Store& store, ClusterId cluster, Epoch own, Slot last, LogMark& mark) {
  if (!mark.old_epochs) {
    CO_ASSIGN_OR_RETURN(mark.old_epochs, co_await CountOldEpochs(store, cluster));
  }
  CO_RETURN_IF_ERROR(co_await CollectLog(store, own, last, mark));
  if (mark.old_epochs == 0 || mark.old_epochs_collected) co_return kOk;
  CO_ASSIGN_OR_RETURN(mark.old_epochs_collected,
                      co_await DeleteUpTo(store, cluster, *mark.old_epochs, last));
  co_return kOk;
}

}  // namespace varve::format2
