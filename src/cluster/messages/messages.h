// What a follower and the leader say over the links that the follower dials. A relay sends only
// pushes.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/optional_fields.h"
#include "cluster/messages/member.h"
#include "layers/holds.h"
#include "log/held_batch.h"
#include "log/record.h"
#include "proposal/proposal.h"

namespace varve {

// The first message on a link. It also asks for the records from `next_slot` on.
struct Hello {
  Member member;
  Slot next_slot;
  Epoch epoch;  // That of the sender's log. The leader of any other closes the link (O5).
  OptionalFields optional_fields;
};

// The only message on a link from a node that has yet to see that it uses the leader's store (O5).
struct WantRecord {
  OptionalFields optional_fields;
};

// The answer: a record that was sent to the store after the question came, and is confirmed.
struct NewRecord {
  LogPosition position;
  OptionalFields optional_fields;
};

// Asks what the leader has confirmed, and reports on the sender.
struct Probe {
  uint64_t id = 0;
  Holds holds;
  Timestamp wall_time;
  Slot applied;
  // How much longer than the quickest the sender's round trips now take.
  Duration queued{};
  // The cluster's clock had reached this when `wall_time` was read.
  Timestamp cluster_time;
  // The leader's word that `cluster_time` counts on from.
  Timestamp heard_ts;
  // The store does not answer the sender, so it could not take over.
  bool lost_store = false;
  OptionalFields optional_fields;
  // The sender has fresh reads, which should not wait while a large record is pushed and applied.
  bool wants_previews = false;
  CheckpointId scrubbed;  // The last purge that the sender has cleared its caches for.
};

// Commands for the leader. A node sends all its undecided ones again on each new link, in order of
// sequence, so the leader can drop any whose sequence it has already passed.
struct Forward {
  Epoch epoch;  // Any other epoch drops them (W4).
  std::vector<Proposal> proposals;
  OptionalFields optional_fields;
};

// Asks for the records from this slot on, as far back as the leader has them.
struct Subscribe {
  Slot next_slot;
  OptionalFields optional_fields;
};

// The sender's relay has begun to feed it.
struct Unsubscribe {
  OptionalFields optional_fields;
};

struct RelayFailed {
  std::string address;
  OptionalFields optional_fields;
};

// The answer to a preview: releasing the record will now cost the sender little.
struct Staged {
  Slot slot;
  OptionalFields optional_fields;
};

using ToLeader =
    std::variant<Hello, Probe, Forward, Subscribe, Unsubscribe, RelayFailed, WantRecord, Staged>;

// A confirmed record, as it is stored.
struct Push {
  LogPosition position;
  Bytes object;
  OptionalFields optional_fields;
  // If set, the record is abridged, and only for a node that has applied the batches up to this.
  Timestamp abridged_until;
};

// A record that every later leader will take on, but that nobody may show yet (F14).
struct Preview {
  Push push;
  OptionalFields optional_fields;
};

// Stands for the push of a record that was previewed on this link.
struct Release {
  Slot slot;
  OptionalFields optional_fields;
};

// A reading of one leader's monotonic clock, rounded down.
struct LeaderTime {
  Epoch epoch;
  Duration since_start{};
};

// Sent only by a leader that has lately found its gate open.
struct ProbeReply {
  uint64_t id = 0;
  Slot confirmed;
  ClusterTime clock;
  LeaderTime sent_at;
  // Pushes are waiting to leave the leader, so a relay that is late may not be at fault.
  bool backed_up = false;
  OptionalFields optional_fields;
  // A write that was judged this long ago is overdue, so the reply counts as that much older (F13).
  Duration unsettled{};
  // The newest batch that has been pushed ahead of its record. Zero if the records have them all.
  Timestamp held_ts;
};

struct Roster {
  std::vector<Member> members;
  OptionalFields optional_fields;
};

// Names the peer that the follower should take records from. Empty for the leader.
struct UseRelay {
  std::string address;
  OptionalFields optional_fields;
};

using ToFollower =
    std::variant<Push, ProbeReply, Roster, UseRelay, NewRecord, HeldBatch, Preview, Release>;

// What a follower sends on its link for proofs.
struct ProofQuestion {
  Epoch epoch;  // The leader of any other closes the link (O5).
  // When it was sent, in the follower's own terms.
  int64_t tag = 0;
  // Otherwise it causes no look, and is answered at once with whatever has been proved.
  bool for_read = false;
  OptionalFields optional_fields;
};

// Every write that had been acknowledged when the question with this tag came is at or below
// `confirmed`, or in a batch up to `confirmed_ts` (F3). With no tag, it only shows that the link
// works.
struct ProofAnswer {
  std::optional<int64_t> tag;
  Slot confirmed;
  Timestamp store_date;
  // The least time to leave between questions.
  Duration spacing{};
  OptionalFields optional_fields;
  bool awaits_date = false;  // The leader's NodeShared::reads_await_date.
  Timestamp confirmed_ts;
};

// These fail with kCorrupt unless a sound node could have sent the message.
Result<ToLeader> DecodeToLeader(const Bytes& message);
Result<ToFollower> DecodeToFollower(const Bytes& message);
Result<ProofAnswer> DecodeProofAnswer(const Bytes& message);

}  // namespace varve
