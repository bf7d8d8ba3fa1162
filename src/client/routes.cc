#include "client/routes.h"

#include <algorithm>
#include <functional>

#include "base/key_slot.h"

namespace varve::client {
namespace {

// A key that is read and then read again before a write is not hot.
constexpr uint8_t kHotRepeats = 2;

const std::string kNobody;

}  // namespace

Result<Routes> Routes::Parse(std::string_view reply) {
  ReplyReader reader(reply);
  reader.ExpectArray(3);
  Routes routes{ReadNodes(reader)};
  routes.ranges.resize(reader.Array());
  for (Range& range : routes.ranges) {
    reader.ExpectArray(2);
    range.first_key = reader.Text();
    range.owner = reader.TextOrNil().value_or("");
  }
  routes.slots.resize(reader.Array());
  for (std::string& owner : routes.slots) owner = reader.TextOrNil().value_or("");
  RETURN_IF_ERROR(reader.Finish());
  return routes;
}

const std::string& Routes::OwnerOfRange(std::string_view key) const {
  const auto after = std::ranges::upper_bound(ranges, key, {}, &Range::first_key);
  return after == ranges.begin() ? kNobody : after[-1].owner;
}

const std::string& Routes::OwnerOf(std::string_view key) const {
  const std::string& owner = OwnerOfRange(key);
  return owner.empty() && !slots.empty() ? slots[SlotOfKey(key, slots.size())] : owner;
}

bool HotKeys::IsHot(std::string_view key) {
  const size_t hash = std::hash<std::string_view>()(key);
  Streak& streak = streaks_[hash % streaks_.size()];
  if (streak.hash != hash) {
    streak = {hash};
  } else if (streak.repeats < kHotRepeats) {
    ++streak.repeats;
  }
  return streak.repeats == kHotRepeats;
}

}  // namespace varve::client
