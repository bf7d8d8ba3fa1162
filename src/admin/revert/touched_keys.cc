#include "admin/revert/touched_keys.h"

#include <algorithm>

#include "table/row.h"

namespace varve {

void TouchedKeys::Add(const client::Change& change) {
  // Nobody wrote the delete that clears away a row which has expired.
  if (!change.value && IsExpiredAt(change.old_expires_ts, change.version)) return;
  auto found = keys_.find(absl::string_view(change.key.data(), change.key.size()));
  if (found == keys_.end()) {
    if (change.version > until_) return;
    // If it had no row, any value from before the span has expired and been cleared away.
    const Timestamp old_end = change.old ? change.old_expires_ts : change.version;
    found = keys_.emplace(change.key, TouchedKey{old_end}).first;
  }
  found->second.expires_ts = change.expires_ts;
  found->second.version = change.version;
}

std::vector<const TouchedKeys::Entry*> TouchedKeys::Sorted() const {
  std::vector<const Entry*> entries;
  entries.reserve(keys_.size());
  for (const Entry& entry : keys_) entries.push_back(&entry);
  std::ranges::sort(entries, {}, &Entry::first);
  return entries;
}

Remedy TouchedKeys::Judge(const TouchedKey& key, std::optional<std::string_view> old,
                          std::optional<std::string_view> value, Timestamp now) const {
  if (IsExpiredAt(key.old_expires_ts, now)) old.reset();
  // That covers the keys that an earlier run has put back.
  if (value == old && (!value || key.expires_ts == key.old_expires_ts)) return Remedy::kNone;
  if (key.version > until_) return Remedy::kLeave;
  return old ? Remedy::kPut : Remedy::kDelete;
}

}  // namespace varve
