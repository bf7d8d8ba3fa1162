#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "base/task.h"
#include "table/row.h"

namespace varve {

// Where a cursor begins and which way it goes. Either way, a key's rows come newest first.
struct CursorStart {
  // Unset for the first key in the cursor's direction. It need not exist, or outlive the call.
  std::optional<std::string_view> key;
  // Rows of `key` itself that are later than this are passed over. So zero passes the whole key.
  Timestamp ts = Timestamp::Max();
  bool reverse = false;
};

// Whether a cursor that goes this way meets `key` only after `edge`, which lies just below the key
// with those bytes.
inline bool IsPastEdge(std::string_view key, std::string_view edge, bool reverse) {
  return (key < edge) == reverse;
}

// The times whose rows a scan needs: later than `after`, and no later than `at`.
struct Period {
  // Whether it shares any time with this one, whose ends are included.
  bool Meets(Timestamp oldest, Timestamp newest) const {
    return after < at && oldest <= at && after < newest;
  }

  // Unless this is zero, no key is present then, from the cursor's own up to the edge.
  Timestamp after;
  Timestamp at;
  // Past this, the scan needs other rows too.
  std::optional<std::string_view> edge;
};

// Walks sorted rows. A move is a plain call. Only one that needs bytes from the disk or the store
// leaves the cursor waiting:
//
//   for (;; cursor.Next()) {
//     if (cursor.waiting()) CO_RETURN_IF_ERROR(co_await cursor.Load());
//     if (cursor.done()) break;
//     Use(cursor.row());
//   }
class RowCursor {
 public:
  RowCursor() = default;
  RowCursor(const RowCursor&) = delete;
  RowCursor& operator=(const RowCursor&) = delete;
  virtual ~RowCursor() = default;

  bool waiting() const { return state_ == State::kWaiting; }
  bool done() const { return state_ == State::kDone; }

  // Finishes the last move, so that the cursor is on a row or done. Fails with kNotFound,
  // kUnavailable or kCorrupt, and the cursor is then of no more use.
  virtual Task<Status> Load() { co_return kOk; }

  // The rest need the cursor to be on a row. The row's bytes last until the next move.
  const RowView& row() const { return row_; }

  // Moves to this key's newest row at or before `ts`, or else to the next key. `ts` must be below
  // the current row's. It costs at most a seek, however many rows it passes.
  virtual void SkipTo(Timestamp ts) = 0;

  // Moves on from a row that lies outside the period. It may leave out any other such rows before
  // the edge, and deletes of keys that were absent already. Once it has been called often enough in
  // a row, it passes a long stretch of them for the cost of a seek.
  virtual void SkipOutside(const Period& period) { SkipTo(StepOutside(period)); }

  void Next() { SkipTo(row_.ts - 1us); }
  void NextKey() { SkipTo(Timestamp{}); }

 protected:
  enum class State : uint8_t { kWaiting, kOnRow, kDone };

  // Where SkipTo must go to pass a row that lies outside the period.
  Timestamp StepOutside(const Period& period) const {
    return row_.ts > period.at ? period.at : Timestamp{};
  }

  State state_ = State::kWaiting;
  RowView row_;
};

}  // namespace varve
