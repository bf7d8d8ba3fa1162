#include "sequencer/cut_policy.h"

#include <algorithm>

namespace varve {
namespace {

// While the store is full, garbage is looked for this often.
constexpr Duration kFullHorizonInterval = 2s;
// Each generation costs every read a lookup, so cuts wait while this many await a checkpoint.
constexpr size_t kMaxGenerations = 8;
// So many cuts are always made after the store fills. The second frees the blobs of the writes that
// were refused when it filled.
constexpr int64_t kCutsOnFilling = 2;

}  // namespace

void CutPolicy::Ask(Timestamp ts) {
  wanted_ = true;
  asked_ts_ = ts;
}

void CutPolicy::OnFullnessChanged() {
  since_full_ = 0;
  wanted_ |= state_.store_full;
}

Instant CutPolicy::due_at() const {
  const Duration interval = state_.settings.checkpoint_interval;
  return moved_at_ + (state_.store_full ? std::min(interval, kFullHorizonInterval) : interval);
}

bool CutPolicy::IsUrgent(const Sealing& sealing) const {
  return wanted_ || (in_flight_ == 0 && sealing.has_verdicts && sealing.newest_bytes > 0 &&
                     sealing.newest_bytes >= generation_bytes_);
}

bool CutPolicy::MovesHorizons(const Sealing& sealing) const {
  return sealing.at >= due_at() || IsUrgent(sealing);
}

bool CutPolicy::OnHorizonsMoved(const Sealing& sealing, absl::FunctionRef<bool()> frees_room) {
  moved_at_ = sealing.at;
  const size_t generations = sealing.generations + in_flight_;
  // Each checkpoint takes room, so a full store gets only those that free something.
  const bool sparing = state_.store_full && since_full_ >= kCutsOnFilling && !IsUrgent(sealing);
  if (sparing && (generations > 1 || !frees_room())) return false;
  ++since_full_;
  const bool cuts = generations < kMaxGenerations;
  wanted_ = !cuts;
  in_flight_ += cuts ? 1 : 0;
  return cuts;
}

}  // namespace varve
