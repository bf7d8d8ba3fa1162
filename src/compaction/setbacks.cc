#include "compaction/setbacks.h"

#include <algorithm>

namespace varve {
namespace {

constexpr Duration kFirstPause = 50ms;
constexpr Duration kLongestPause = 4s;
// Each try in a full store costs a checkpoint and a root.
constexpr Duration kLongestPauseForRoom = 5min;
constexpr int kMostHalvings = 3;

}  // namespace

void Setbacks::OnFailure(Chore chore, bool lacked_room, Outlook outlook, Instant now) {
  Setback& setback = setbacks_[chore];
  ++setback.failures;
  if (lacked_room && outlook.room_bytes != kAnyBytes) {
    setback.halvings = (setback.halvings + 1) % (kMostHalvings + 1);
  }
  setback.lacked_room = lacked_room;
  setback.outlook = outlook;
  setback.pause = std::clamp(2 * setback.pause, kFirstPause,
                             lacked_room ? kLongestPauseForRoom : kLongestPause);
  setback.retry_at = now + setback.pause;
}

void Setbacks::Review(const Outlook& outlook) {
  for (Setback& setback : setbacks_.values) {
    const Outlook& then = setback.outlook;
    // Measurements of the room waver, so only a clear gain counts.
    const bool better = outlook.garbage_bytes > then.garbage_bytes ||
                        outlook.stored_bytes < then.stored_bytes ||
                        outlook.room_bytes / 5 * 4 > then.room_bytes;
    if (setback.lacked_room && better) {
      setback = {.failures = setback.failures, .lacked_room = true, .outlook = outlook};
    }
  }
}

uint64_t Setbacks::PlannedBytes(Chore chore, uint64_t room_bytes) const {
  return room_bytes == kAnyBytes ? kAnyBytes : room_bytes >> setbacks_[chore].halvings;
}

}  // namespace varve
