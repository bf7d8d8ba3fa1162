// The tuning of the links between a leader and its followers.
#pragma once

#include "base/types.h"

namespace varve {

// When a follower probes its leader.
struct ProbeTuning {
  // This keeps the lag low, and tells the leader what the follower holds.
  Duration idle_interval = 100ms;
  // While a record is awaited, since only a reply can show that it is withheld, or a relay is late.
  Duration verdict_interval = 15ms;
  // For how long after a command was sent its verdict counts as due.
  Duration verdict_time = 100ms;
  // A probe that is due this soon goes early, if a packet is leaving anyway.
  Duration earliness = 1ms;
  // With a probe this old, records that a proof names are taken from the store. With a failover's
  // wait before it, this still leaves time to be current within the limit on lag.
  Duration late_after = 750ms;
  // How many unanswered probes are remembered.
  size_t most_unanswered = 16;
  // How many replies are remembered while the records that they name have not come.
  size_t most_uncredited = 256;
};

// How often followers ask for proofs for their reads, and the leader looks at its gate for them.
struct ProofTuning {
  // The leader asks each follower to leave this, times their number, between its questions.
  Duration spacing_per_follower = 20us;
  // The least time between questions while one is open. Later reads need not wait for its answer.
  Duration overlap_spacing = 1ms;
  // When answers are slow, questions are spaced so that about this many are open.
  int open_questions = 32;
  // How many of a follower's open questions the leader remembers.
  size_t most_open = 256;
  // How many looks start in the time that one takes. A read waits half of that spacing on average.
  int overlapping_looks = 16;
};

// A follower's end of its link to the leader.
struct UpstreamTuning {
  // Records and replies come several times a second, so a link that is quiet this long is dead.
  Duration silence_limit = 2s;
  // The longest pause before a broken link is dialled again.
  Duration longest_redial_pause = 200ms;
};

// How the leader treats links that cannot take its pushes as fast as they come.
struct PushTuning {
  // The least time between two looks at all the links, each of which takes a system call.
  Duration look_spacing = 2ms;
  // The links count as backed up for this long after most were full, while the network drains.
  Duration backed_up_memory = 200ms;
  // After most links have stayed full, the leader's own counts as too narrow for this long.
  Duration narrow_memory = 2s;
  // While it is, the queue of pushes is taken to grow this many times faster than time passes.
  int full_link_overload = 4;
  // The least time between two decisions on whether to withhold pushes from one follower.
  Duration withhold_spacing = 10ms;
  // Pushes are withheld from a follower whose link alone has been full for this long.
  Duration longest_full = 100ms;
  // Withheld records are then sent in doubling pieces, from this size, so that replies get between.
  size_t least_piece_bytes = 128 * kKiB;
  // Lists of members are sent this far apart, times their number, so that many joins share one.
  Duration roster_spacing_per_follower = 4ms;
};

// When the leader lets its followers stage a record before it confirms that. See
// journal/previews.md.
struct PreviewTuning {
  // A smaller record is pushed and applied too quickly to hold up a read.
  size_t least_bytes = 64 * kKiB;
  // The longest that the record's writes wait for the slowest follower.
  Duration patience = 40ms;
  // A follower asks for previews for this long after a fresh read.
  Duration read_memory = 2s;
  // It stages this many rows in one turn, which takes about 60 µs.
  size_t slice_rows = 48;
};

// When the leader uses relays, and how long a follower waits for one before it goes back.
struct RelayTuning {
  // For a new relay's first record. The leader writes at least two a second.
  Duration trial_patience = 2s;
  // For a record that the leader has pushed, on top of two round trips, which grow under load.
  Duration least_patience = 25ms;
  // The most for such a record, round trips included.
  Duration most_patience = 250ms;
  // Instead, while the leader's links are backed up, since going back would add to their load.
  Duration backed_up_patience = 2s;
  // A relay that was left gets no new followers for this long, so the tree cannot change often.
  Duration suspicion = 2s;
  // However wide the link, it counts as full if pushes to all would exceed this. Encrypting and
  // sending so much takes half of the leader's protocol thread.
  size_t most_pushed_bytes_per_second = 400 * kMiB;
  // A leader whose link has filled still feeds this many followers itself.
  size_t least_fan_out = 4;
  // It feeds them all again once the log has run at under half that rate for this long,
  Duration calm_time = 2s;
  // or else after this, in case it was other traffic that filled the link.
  Duration longest_narrowing = 10min;
  // Or after this if only probes showed it, unless they then queue again within this time.
  Duration first_narrowing = 3s;
};

}  // namespace varve
