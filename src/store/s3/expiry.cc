#include "store/s3/expiry.h"

namespace varve {
namespace {

// Longer than the time between a leader's trials of its store.
constexpr Duration kMemory = 1min;

}  // namespace

void ExpirySighting::Note(std::string_view key, std::string_view header, Instant now) {
  if (header.find("expiry-date") == std::string_view::npos) return;
  const std::lock_guard lock(mutex_);
  key_ = key;
  header_ = header;
  seen_at_ = now;
}

Status ExpirySighting::Check(Instant now) const {
  const std::lock_guard lock(mutex_);
  if (now > seen_at_ + kMemory) return kOk;
  return MakeError(ErrorCode::kInvalid,
                   "a lifecycle rule of the bucket would delete {} ({}), and with it data that is "
                   "still in use. Remove the rule at once, or make it leave this store's prefix "
                   "alone: Varve deletes what it no longer needs",
                   key_, header_);
}

}  // namespace varve
