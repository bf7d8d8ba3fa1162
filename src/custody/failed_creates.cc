#include "custody/failed_creates.h"

#include <algorithm>

#include "base/async.h"
#include "catalog/anchors.h"
#include "catalog/roots.h"
#include "layers/manifest.h"
#include "log/listing.h"
#include "store/object_id.h"

namespace varve {
namespace {

// Less than an upload is retried for before its client is refused.
constexpr Duration kPassingFailure = 1s;
constexpr Duration kProbeInterval = 1s;
constexpr size_t kProbeBytesPerInterval = 8 * kMiB;

std::optional<std::string_view> FolderOf(std::string_view name) {
  for (const std::string_view folder :
       {ObjectPrefix(ObjectKind::kBlob), ObjectPrefix(ObjectKind::kTable), kManifestPrefix,
        kDeltaPrefix, kAnchorPrefix, kRootPrefix, kReachedPrefix}) {
    if (name.starts_with(folder)) return folder;
  }
  return std::nullopt;
}

std::optional<ObjectKind> KindIn(std::string_view folder) {
  for (const ObjectKind kind : {ObjectKind::kBlob, ObjectKind::kTable}) {
    if (folder == ObjectPrefix(kind)) return kind;
  }
  return std::nullopt;
}

// If one is left behind, it is either garbage that a sweep deletes, or empty and ignored by all.
std::string ProbeName(std::string_view folder) {
  const uint64_t nonce = Executor::Current().Random();
  if (const auto kind = KindIn(folder)) return ObjectName(*kind, {Timestamp(), nonce});
  return fmt::format("{}probe-{:016x}", folder, nonce);
}

}  // namespace

void FailedCreates::Note(std::string_view name, size_t size, Instant sent_at, Instant answered_at,
                         const Status& created) {
  const std::optional<std::string_view> folder = FolderOf(name);
  if (!folder || created.Is(ErrorCode::kExists)) return;
  if (!KindIn(*folder)) size = 0;
  const std::lock_guard lock(mutex_);
  // A full store is reported as that.
  if (created.ok() || created.Is(ErrorCode::kFull)) {
    const auto found = failing_.find(*folder);
    if (found == failing_.end()) return;
    found->second.passes_below = std::max(found->second.passes_below, size + 1);
    if (size >= found->second.size) failing_.erase(found);
    return;
  }
  Failing& failing = failing_.try_emplace(*folder, Failing{.since = answered_at}).first->second;
  if (size < failing.passes_below) return;
  failing.size = std::max(failing.size, size);
  failing.lasts = failing.lasts || sent_at >= failing.since + kPassingFailure;
}

void FailedCreates::Forget() {
  const std::lock_guard lock(mutex_);
  failing_.clear();
}

FailedCreates::Folders FailedCreates::failing() const {
  const std::lock_guard lock(mutex_);
  return failing_;
}

std::string FailedCreates::refused() const {
  std::string names;
  for (const auto& [folder, state] : failing()) {
    if (state.lasts) names += fmt::format("{}{}", names.empty() ? "" : ",", folder);
  }
  return names;
}

Task<> FailedCreates::KeepProbing(Store& store) const {
  for (;;) {
    size_t sent = 0;
    const Folders folders = failing();
    for (const auto& [folder, state] : folders) {
      // Its writer may be about to succeed.
      if (Now() < state.since + kProbeInterval) continue;
      const std::string name = ProbeName(folder);
      std::ignore = co_await store.Create(name, Bytes(std::string(state.size, '.')), Lane::kBulk);
      std::ignore = co_await store.Delete({name});
      sent += state.size;
    }
    co_await Sleep(kProbeInterval * static_cast<int64_t>(1 + sent / kProbeBytesPerInterval));
  }
}

}  // namespace varve
