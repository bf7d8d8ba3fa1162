#pragma once

#include "base/types.h"

namespace varve {

// The line of clients' gets that wait for their turn at the store, and what a read does about it.
// journal/uncached-overload.md has the reasons for the times.
struct StoreLine {
  // Whether a read should stay out of the line, if its connection has `open` reads before it. Those
  // with fewer get in first, so a deep pipeline cannot crowd out the other clients.
  bool IsTooLongFor(size_t open) const {
    return wait > 100ms + Duration(300ms) / (static_cast<int64_t>(open) + 1);
  }
  bool IsTooLongToReadAhead() const { return wait > 100ms; }
  // Until then it may be a burst, or a slow spell, for which reads can wait.
  bool IsOverload() const { return stood_for > 2s; }

  Duration wait{};       // For a get that joined now.
  Duration stood_for{};  // Since the line was last empty.
};

}  // namespace varve
