// The limits that users see. docs/commands.md states each one.
#pragma once

#include "base/types.h"

namespace varve {

inline constexpr size_t kMaxKeyBytes = 4096;
inline constexpr size_t kMaxValueBytes = 64 * kMiB;  // Also for all of a commit's values together.
inline constexpr size_t kMaxReadBytes = 256 * kMiB;  // The values that one read returns.
inline constexpr size_t kMaxCommitOps = 10'000;
inline constexpr size_t kMaxTokenBytes = 64;
inline constexpr size_t kDefaultPageRows = 1'000;
inline constexpr size_t kMaxPageRows = 100'000;
inline constexpr size_t kMaxPins = 1'024;
inline constexpr Duration kMaxPinLifetime = 24h;

// How long a request is held. Answers are promised within 4 s, before common clients resend.
inline constexpr Duration kRequestTimeout = 3500ms;
// Past this lag, a node refuses LATEST and RECENT.
inline constexpr Duration kMaxLag = 5s;
// A pause this long makes the requests in a node's buffers too stale to submit.
inline constexpr Duration kLongPause = 5s;
// A client's machine is probed every second, so one that is silent this long has missed a probe.
inline constexpr Duration kMissedProbe = 1500ms;
// The time that a request is allowed for moving this many bytes of values.
constexpr Duration TransferTime(uint64_t bytes) { return 500ms * (bytes / kMiB); }
// The longest that a write with large values is held.
inline constexpr Duration kTransferTimeout = 40s;

// The life of a copy of a write, stage by stage. Each is enforced by the clock, and a token lives
// for their sum, so no copy outlasts it (W6).
//
// A client starts no copy later than this after its first,
inline constexpr Duration kResendWindow = 60s;
// and within this much more it has delivered the copy or reset the connection.
inline constexpr Duration kDeliveryTime = 45s;
// For clients that do not, a node takes no more writes from a machine that is silent this long.
inline constexpr Duration kLongSilence = 6s;
// A connection waits at the port for two threads in turn, and up to release 0.2.0 also while its
// node starts.
inline constexpr Duration kPortTime = kRequestTimeout + 2 * kLongPause;
// A write waits for its turn behind earlier requests and unread replies.
inline constexpr Duration kBacklogTime = 40s;
// That wait is looked at this often, so a pause can put off both its start and its end.
inline constexpr Duration kInspectionInterval = 1s;
// From its turn, kTransferTimeout covers its upload, a failover and the leader's queue.
inline constexpr Duration kTokenLifetime = kResendWindow + kDeliveryTime + kPortTime +
                                           kBacklogTime + 2 * (kInspectionInterval + kLongPause) +
                                           kTransferTimeout;
// The NOTAFTERs of a write's copies are no further apart than this, and its token lives as long
// past the latest that they may have. So it applies once, however long its copies are held up.
inline constexpr Duration kDeadlineSpread = 200s;
static_assert(kDeadlineSpread < kTokenLifetime);
// A leader cannot see a shorter freeze of its machine, so a client that counts a deadline on its
// own clock waits this much longer for it to pass (W8).
inline constexpr Duration kDeadlineSlack = 3s;

// Within this, the cluster's clock counts as showing the date.
inline constexpr Duration kClockTolerance = 1s;
// A timestamp further than this ahead of the cluster's clock is refused, not waited for.
inline constexpr Duration kMaxFuture = 2s;

}  // namespace varve
