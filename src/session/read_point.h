// Which View, and which timestamp in it, may answer a read.
#pragma once

#include "layers/view.h"

namespace varve {

// The timestamp that a read asks for.
struct When {
  enum class Kind : uint8_t { kLatest, kRecent, kAt, kAgo };

  static When Latest() { return {Kind::kLatest}; }
  static When Recent() { return {Kind::kRecent}; }
  static When At(Timestamp ts) { return {.kind = Kind::kAt, .ts = ts}; }
  // A date stands for the same timestamp, unless the cluster's clock was wrong then (F9).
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
  // The timestamp that an earlier View made of `when.ago`. Each later View's clock is further on,
  // and may stay ahead of its log, so a read that followed them could wait for ever.
  Timestamp aged_ts = Timestamp::Max();
  // When its turn came, if it had to follow other requests. An age may count from any moment
  // between its arrival and this, so that pipelined reads do not each wait for the log in turn.
  Instant turn_at = arrived;
  // When a date will be old enough, by the soonest reckoning of any View. A later View can put it
  // later, since records that waited through a pause count as new.
  Instant settled_at = Instant::max();
};

// Short enough to need no allocation: most LATEST reads meet it once.
inline Error NotYet() { return {ErrorCode::kNotYet, "not yet"}; }

// The timestamp to read in `view`, judged by that View alone (V1). Fails with kNotYet if a later
// View may do, and otherwise with the error for the client. Read `now` after taking the View.
// Unless the clock `counts_freezes`, only evidence from after the request arrived will do (F11).
Result<Timestamp> ChooseTimestamp(ReadRequest& request, const View& view, Instant now,
                                  bool counts_freezes);

}  // namespace varve
