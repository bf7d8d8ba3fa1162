// One of this folder's two entry points: it resolves a `When` to the timestamp that a View may
// answer it at. cluster_clock.h stamps a batch.
#pragma once

#include "layers/view.h"

namespace varve {

// The timestamp that a read asks for.
struct When {
  enum class Kind : uint8_t { kLatest, kRecent, kAt, kAgo };

  static When Latest() { return {Kind::kLatest}; }
  static When Recent() { return {Kind::kRecent}; }
  static When At(Timestamp ts) { return {.kind = Kind::kAt, .ts = ts}; }
  // The timeline turns a date into a timestamp (F9).
  static When Date(Timestamp ts) { return {.kind = Kind::kAt, .is_date = true, .ts = ts}; }
  static When Ago(Duration ago) { return {.kind = Kind::kAgo, .ago = ago}; }

  friend bool operator==(const When&, const When&) = default;

  Kind kind = Kind::kLatest;
  bool is_date = false;
  Timestamp ts;
  Duration ago{};
};

struct ReadRequest {
  When when;
  // The request was in this process by then.
  Instant arrived;
  // A node that has just started is given time to catch up before its lag counts.
  Instant node_started;
};

// Whether the read may need the store's date, which with deputies this node must ask for itself.
bool LacksOwnDate(const ReadRequest& request, const View& view);

// The timestamp to read in `view`, judged by that View alone (V1). Fails with kNotYet if a later
// View may do, and otherwise with the error for the client. Read `now` after taking the View.
// Unless the clock `counts_freezes`, only evidence from after the request arrived will do (F11).
Result<Timestamp> ChooseTimestamp(const ReadRequest& request, const View& view, Instant now,
                                  bool counts_freezes);

}  // namespace varve
