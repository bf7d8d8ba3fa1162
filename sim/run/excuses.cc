#include "sim/run/excuses.h"

#include <algorithm>

#include "proposal/proposal.h"

namespace varve::sim {
namespace {

using enum Excuse;

// Between a starting node's tries.
constexpr Duration kLongestStartPause = 500ms;
// A leader measures the room only after a job, and after its sweep, which may wait for any node.
constexpr Duration kLongestRebuilding = 30s;

// The longest pause before a follower dials again, and then its idle probe.
Duration RedialTime(const Tuning& tuning) {
  return tuning.upstream.longest_redial_pause + tuning.probes.idle_interval;
}

// The longest that a write which the gate has passed over waits for its refusal.
Duration PassedOverTime(const Tuning& tuning) {
  return std::max(tuning.lateness.most_time_to_judge, tuning.lateness.most_time_after_miss);
}

Spans Extended(const Spans& spans, WorldTime tail) {
  Spans extended;
  for (const auto& span : spans) {
    extended += Between(WorldTime(span.lower()), WorldTime(span.upper()) + tail);
  }
  return extended;
}

// The first `length` of each span.
Spans Beginnings(const Spans& spans, WorldTime length) {
  Spans beginnings;
  for (const auto& span : spans) {
    beginnings += Between(WorldTime(span.lower()), WorldTime(span.lower()) + length);
  }
  return beginnings & spans;
}

// `spans`, and all of `more` that follows on from them with no gap longer than `gap`.
Spans Prolonged(const Spans& spans, const Spans& more, WorldTime gap) {
  Spans prolonged;
  for (const auto& whole : spans + Extended(more, gap)) {
    if (const auto first = spans.lower_bound(whole);
        first != spans.end() && first->lower() < whole.upper()) {
      prolonged += Spans::interval_type::right_open(first->lower(), whole.upper());
    }
  }
  return prolonged;
}

// When `length` has passed since `from`, not counting `stopped`.
WorldTime After(WorldTime from, WorldTime length, const Spans& stopped) {
  WorldTime end = from + length;
  for (const auto& span : stopped& Between(from, kForever)) {
    if (WorldTime(span.lower()) <= end) end += WorldTime(boost::icl::length(span));
  }
  return end;
}

// When the link between two nodes was cut, either way.
Spans Cuts(const std::vector<Trouble>& link_cuts, const std::string& node,
           const std::string& peer) {
  Spans cuts;
  for (const Trouble& cut : link_cuts) {
    const auto joins = [&](const std::string& a, const std::string& b) {
      return (cut.node.empty() || cut.node == a) && (cut.subject.empty() || cut.subject == b);
    };
    if (joins(node, peer) || joins(peer, node)) {
      cuts += Between(cut.from, cut.to);
    }
  }
  return cuts;
}

bool IsData(const std::string& object) {
  return object.starts_with("tables/") || object.starts_with("blobs/");
}

bool HasHostClock(const Plan& plan, const std::string& node) {
  for (size_t i = 0; i < plan.nodes.size(); ++i) {
    if (NodeName(i) == node) return plan.nodes[i].host_clock;
  }
  return false;
}

// What a command takes in a queue, or nothing for a read.
size_t QueuedBytes(const Operation& operation) {
  if (const auto* call = operation.As<CommitCall>()) {
    return Proposal{.command = call->write->commit}.bytes();
  }
  return operation.writes() ? Proposal{}.bytes() : 0;
}

// When the changes add up to more than `limit`.
Spans Above(const std::map<WorldTime, int64_t>& changes, size_t limit) {
  Spans above;
  int64_t sum = 0;
  WorldTime since{};
  for (const auto& [when, change] : changes) {
    if (std::cmp_greater(sum, limit)) above += Between(since, when);
    sum += change;
    since = when;
  }
  return above;
}

}  // namespace

Spans Between(WorldTime from, WorldTime to) {
  return Spans(Spans::interval_type::right_open(from.count(), to.count() + 1));
}

WorldTime Length(const Spans& spans) { return WorldTime(boost::icl::length(spans)); }

Excuses::Excuses(const History& history, const Plan& plan)
    // The redial time also stands for other short waits, which a quicker tuning does not shorten.
    : redial_time_(std::max(plan.Range(RedialTime).max, RedialTime({}))),
      passed_over_time_(plan.Range(PassedOverTime).max),
      store_latency_(plan.store.most_latency),
      usual_time_(redial_time_ + 8 * (plan.store.most_latency + plan.network.most_latency)) {
  std::ranges::copy_if(history.troubles, std::back_inserter(link_cuts_),
                       [](const Trouble& trouble) { return trouble.harm == Harm::kLinkCut; });
  for (size_t i = 0; i < plan.nodes.size(); ++i) spans_[NodeName(i)];
  for (const Trouble& trouble : history.troubles) {
    if (!trouble.node.empty()) {
      AddOwn(trouble.node, trouble);
    } else {
      for (const auto& [node, spans] : spans_) AddOwn(node, trouble);
    }
  }
  for (const StoppedClock& freeze : history.stopped_clocks) {
    if (!HasHostClock(plan, freeze.node))
      At(freeze.node, kClockStopped) += Between(freeze.from, freeze.to + usual_time_);
  }
  AddFills();
  for (const auto& [node, spans] : spans_) {
    // A node cannot start until it has read the store.
    At(node, kDown) = Prolonged(At(node, kDown), During(node, {kLogFaulty, kFrozen}),
                                usual_time_ + kLongestStartPause);
    // V6: only the time that the store takes, from a miss on, and none spent waiting for a pickup.
    At(node, kSeekingCheckpoint) = Prolonged(
        At(node, kSeekingCheckpoint), At(node, kLogFaulty) & At(node, kOutdated), usual_time_);
    At(node, kOutrun) &= At(node, kSeekingCheckpoint);
  }
  AddElections(history, plan);
  AddLinks();
  AddPeers(history, plan);
  AddLeaders();
  for (const auto& [node, spans] : spans_) AddRecoveries(node, history, plan);
  AddQueues(history, plan);
}

Spans Excuses::During(const std::string& node, const std::vector<Excuse>& any, WorldTime from,
                      WorldTime to) const {
  Spans held;
  for (const Excuse excuse : any) {
    boost::icl::add_intersection(held, spans_.at(node).at(static_cast<size_t>(excuse)),
                                 *Between(from, to).begin());
  }
  return held;
}

void Excuses::AddOwn(const std::string& node, const Trouble& trouble) {
  const auto add = [&](Excuse excuse, Duration recovery = 0s) {
    At(node, excuse) += Between(trouble.from, trouble.to + recovery);
  };
  const std::string& subject = trouble.subject;
  switch (trouble.harm) {
    case Harm::kAlarmed:
      return add(kUnsureOfTime);
    case Harm::kDown:
      // It may have been alarmed since the last look.
      At(node, kUnsureOfTime) += Between(trouble.from - kLongestLook, trouble.from);
      return add(kDown, usual_time_);
    case Harm::kFrozen:
      return add(kFrozen, usual_time_);
    case Harm::kTaskHeld:
      if (subject.starts_with("read.")) return add(kReadHeld);
      if (subject.starts_with("write.")) return add(kWriteHeld);
      // The candidate takes its next steps before it reads the log again.
      if (subject.starts_with("election.")) return add(kFrozen, 2 * store_latency_);
      if (subject.starts_with("pickup.")) return add(kPickupHeld);
      return;
    case Harm::kLinkCut:  // It depends on who leads.
      return;
    case Harm::kLinksNarrow:
      // The windows take a second to grow.
      return add(kLinksNarrow, usual_time_ + 1s + passed_over_time_);
    case Harm::kWindowFull:
      return add(kWriteHeld);
    case Harm::kIngestFull:
      return add(kIngestFull);
    case Harm::kOutdated:
      return add(kOutdated);
    case Harm::kAsking:
      return add(kAskingPeers);
    case Harm::kTimeInDoubt:
      return add(kTimeInDoubt);
    case Harm::kHungUp:
      return add(kHungUp, 1ms);
    case Harm::kStoreFull:
      return add(kStoreFull);
    case Harm::kWatchFailed:
      return add(kStoreLost, usual_time_);
    case Harm::kOutrun:
      return add(kOutrun);
    case Harm::kStoreSlow:
      return add(IsData(subject) ? kDataSlow : kLogFaulty);
    case Harm::kStoreFailed:
      return add(IsData(subject) ? kDataFailed : kLogFaulty);
    case Harm::kGarbled:
      if (!IsData(subject)) add(kLogFaulty);
      return add(IsData(subject) ? kDataGarbled : kLogGarbled);
    case Harm::kDataGone:
      // The gets of roots and a manifest follow, even if the store is sound.
      return add(kSeekingCheckpoint, usual_time_);
    case Harm::kSplitting:
      return AddToAll(kLeaderSplitting, Between(trouble.from, trouble.to));
    case Harm::kFetching:
      return add(IsData(subject) ? kFetching : kReplaying);
  }
}

// A fill that has begun to stop the log may have taken more than the reserve holds. The odd claim
// that still fits then makes no lasting leader.
void Excuses::AddFills() {
  Spans refused;
  for (const auto& [node, spans] : spans_) refused += At(node, kLogFaulty);
  const Spans fills = At(NodeName(0), kStoreFull);
  AddToAll(kLogFaulty, Prolonged(refused & fills, fills, 0s));
}

Spans Excuses::Barred(const std::string& node, const History& history) const {
  std::map<std::string, Spans> out_of_reach;
  for (const auto& [panel, seating] : history.seatings) {
    for (const std::string& peer : seating.members) {
      if (peer == node || out_of_reach.contains(peer)) continue;
      out_of_reach[peer] = During(peer, {kDown, kFrozen}) + Cuts(link_cuts_, node, peer);
    }
  }
  Spans barred;
  for (const auto& [panel, seating] : history.seatings) {
    Spans none = Between(seating.from, seating.to);
    Spans some;
    for (const std::string& member : seating.members) {
      some += out_of_reach[member];
      // A later process speaks for a durable seat only together with all the others (H7).
      const Spans down = During(member, {kDown}, seating.from);
      const bool restarts = seating.durable && !down.empty();
      none &= out_of_reach[member] +
              (restarts ? Between(WorldTime(down.begin()->lower()), kForever) : Spans());
    }
    barred += none & some;
  }
  return barred;
}

void Excuses::AddElections(const History& history, const Plan& plan) {
  std::map<int64_t, const Candidacy*> winners;
  const Duration lease = history.longest_lease;
  for (const auto& [nonce, candidacy] : history.candidacies) {
    if (candidacy.won && !candidacy.tries.empty()) winners[candidacy.epoch] = &candidacy;
  }
  // A follower may take 3/8 of a lease to find the last record in the store. Then comes F2's wait,
  // on a clock that may be slow.
  const Duration failover = lease * 3 / 8 + lease * 107 / 100 + usual_time_;
  Spans none_fit = Between(0s, kForever);
  for (size_t i = 0; i < plan.nodes.size(); ++i) {
    if (!plan.nodes[i].may_lead) continue;
    // A node that is fit again must watch the log stand still before it may lead.
    none_fit &= Extended(During(NodeName(i), {kDown, kFrozen, kLogFaulty, kIngestFull}) +
                             Barred(NodeName(i), history),
                         failover);
  }
  // The lack of a leader is an excuse only until another node should have taken over.
  const auto inevitable = [&](const Spans& lack) {
    return Beginnings(lack, failover) + (lack & none_fit);
  };

  AddToAll(kElection, inevitable(Between(0s, winners.begin()->second->tries.back())));
  for (const auto& [epoch, winner] : winners) {
    const auto next = winners.find(epoch + 1);
    const WorldTime began = winner->tries.front();
    const WorldTime ended = next == winners.end() ? kForever : next->second->tries.back();
    reigns_[winner->node] += Between(began, ended);
    const auto sealer =
        std::find_if(winners.upper_bound(epoch), winners.end(),
                     [](const auto& each) { return each.second->tries.size() > 1; });
    if (winner->tries.size() > 1) {
      judging_[winner->node] += Between(
          winner->tries[1], sealer == winners.end() ? kForever : sealer->second->tries.back());
    }
    const Spans unfit = During(winner->node, {kDown, kFrozen, kLogFaulty}, began, ended);
    AddToAll(kLeaderUnfit, inevitable(unfit));
    // Each record starts the others' wait again, as between two freezes.
    Spans awaited;
    for (const WorldTime sent : winner->records) awaited += Between(sent, sent + failover);
    AddToAll(kLeaderUnfit, unfit & awaited);
    AddToAll(kElection, Between(winner->tries.back(), winner->tries.back() + usual_time_));
    if (next == winners.end()) continue;
    const Candidacy& successor = *next->second;
    // A leader that stops writing for no reason excuses nothing.
    if (successor.handed_over || intersects(unfit, Between(successor.last_record - lease, ended))) {
      AddToAll(kElection, inevitable(Between(successor.last_record, ended)));
    }
  }
}

void Excuses::AddLinks() {
  for (const auto& [leader, reign] : reigns_) {
    for (const auto& [node, spans] : spans_) {
      if (node == leader) continue;
      At(node, kCutOff) += Extended(Cuts(link_cuts_, node, leader) & reign, usual_time_);
    }
  }
}

// A node that has asked a peer for some bytes waits while that peer gets them.
void Excuses::AddPeers(const History& history, const Plan& plan) {
  Spans homes_busy;
  Spans homes_frozen;
  Spans homes_slow_for_log;
  for (size_t i = 0; i < plan.nodes.size(); ++i) {
    if (plan.nodes[i].disk_bytes == 0) continue;
    homes_busy += During(NodeName(i), {kFetching, kDataSlow, kAskingPeers, kFrozen});
    homes_frozen += At(NodeName(i), kFrozen);
    homes_slow_for_log += At(NodeName(i), kLogFaulty);
  }
  for (size_t i = 0; i < plan.nodes.size(); ++i) {
    // A node that waits for a peer keeps pinging it, so its questions are never far apart.
    const CopyTuning& tuning = plan.nodes[i].copies;
    const Duration ping_gap = 2 * std::max(tuning.ping_after, tuning.ping_spacing);
    Spans& asking = At(NodeName(i), kAskingPeers);
    // A node that is far behind asks its peers for records too.
    At(NodeName(i), kReplaying) += homes_slow_for_log & Extended(asking, ping_gap);
    // But it sends a frozen or unreachable peer only one ping, and waits that out.
    Spans homes_silent = homes_frozen;
    for (const auto& [harm, one, other, from, to] : history.troubles) {
      if (harm == Harm::kLinkCut && (other.empty() || one == NodeName(i) || other == NodeName(i))) {
        homes_silent += Between(from, to);
      }
    }
    const Duration last_ping = std::max(tuning.ping_patience, tuning.long_ping_patience);
    asking += (homes_busy & Extended(asking, ping_gap)) +
              (homes_silent & Extended(asking, ping_gap + last_ping));
  }
}

void Excuses::AddLeaders() {
  for (const auto& [node, reign] : reigns_) {
    AddToAll(kLeaderIngestFull, At(node, kIngestFull) & reign);
    AddToAll(
        kLeaderFetching,
        During(node, {kFetching, kAskingPeers, kDataSlow, kFrozen, kSeekingCheckpoint}) & reign);
    AddToAll(kLeaderDataFailed, At(node, kDataFailed) & reign);
    AddToAll(kLeaderDataGarbled, At(node, kDataGarbled) & reign);
  }
}

void Excuses::AddRecoveries(const std::string& node, const History& history, const Plan& plan) {
  const Spans setbacks =
      During(node, {kDown, kFrozen, kCutOff, kLinksNarrow, kIngestFull, kElection, kLeaderUnfit});
  // A follower is pushed the log, and needs the store only once something has put it behind. Unless
  // leaders keep so few records that any burst can.
  const bool short_backlog = std::ranges::any_of(plan.nodes, [](const NodeOptions& options) {
    return options.tuning.backlog_bytes < Tuning{}.backlog_bytes;
  });
  const Spans behind = setbacks + (short_backlog ? At(node, kLogFaulty) : Spans());
  const Spans reading = During(node, {kLogFaulty, kReplaying});
  At(node, kCatchingUp) = Prolonged(behind, reading, redial_time_) - setbacks;
  // To a starting node with no host clock, a log that has stalled can look like a freeze.
  // So can the stamps that follow those of a leader that has thawed.
  Spans stalls = HasHostClock(plan, node) ? Spans() : At(node, kDown);
  for (const StoppedClock& freeze : history.stopped_clocks) {
    if (freeze.led || freeze.node == node) stalls += Between(freeze.from, freeze.to + usual_time_);
  }
  At(node, kUnsureOfTime) &=
      Prolonged(stalls, setbacks + reading + At(node, kAskingPeers), redial_time_);
  At(node, kStoreFull) =
      Extended(Prolonged(At(node, kStoreFull), setbacks, kLongestRebuilding), kLongestRebuilding);
  // The store may hold that job's upload, or the measuring itself, for any time.
  Spans leader_held;
  for (const auto& [leader, reign] : reigns_) {
    leader_held += During(leader, {kDataSlow, kLogFaulty}) & reign;
  }
  Spans& full = At(node, kStoreFull);
  full += Extended(Prolonged(full, leader_held, 0s) - full, kLongestRebuilding);
  // It takes the log for damaged until it has read on.
  At(node, kLogGarbled) =
      Prolonged(At(node, kLogGarbled), During(node, {kLogFaulty, kFrozen}), usual_time_);
}

// A queue of a few bytes, as some plans have, is filled by a second write.
void Excuses::AddQueues(const History& history, const Plan& plan) {
  std::map<std::string, std::map<WorldTime, int64_t>> own;
  std::map<WorldTime, int64_t> all;
  const auto queue = [&](const Operation& operation, WorldTime sent, size_t bytes, bool in_doubt) {
    const auto add = [&](std::map<WorldTime, int64_t>& changes, const std::vector<Excuse>& stops) {
      // Its client may not have waited for the node, nor the node for the leader. Only one that
      // runs can drop it.
      const WorldTime left = in_doubt ? After(operation.answered, kRequestTimeout + usual_time_,
                                              During(operation.node, stops))
                                      : operation.answered;
      changes[sent] += static_cast<int64_t>(bytes);
      changes[left] -= static_cast<int64_t>(bytes);
    };
    add(own[operation.node], {kFrozen});
    add(all, {kFrozen, kLeaderUnfit});
  };
  // By connection, the last LATEST read since a write. The next write may have it placed.
  std::map<size_t, const Operation*> unplaced;
  for (const Operation& operation : history.operations) {
    const Operation*& read = unplaced[operation.connection];
    if (operation.when() == When::Latest() || operation.As<HistoryCall>() != nullptr) {
      read = &operation;
    }
    if (!operation.writes()) continue;
    queue(operation, operation.sent, QueuedBytes(operation), operation.Is(ErrorCode::kUnknown));
    if (read != nullptr && read->answered >= operation.sent) {
      queue(*read, operation.sent, Proposal{.command = Commit{}}.bytes(), !read->ok());
    }
    read = nullptr;
  }
  for (size_t i = 0; i < plan.nodes.size(); ++i) {
    const std::string node = NodeName(i);
    const size_t limit = plan.nodes[i].tuning.queue_bytes + Proposal{}.bytes();
    At(node, kQueueFull) = Above(own[node], limit - 1);
    AddToAll(kLeaderQueueFull, Above(all, limit - 1) & judging_[node]);
  }
}

void Excuses::AddToAll(Excuse excuse, const Spans& spans) {
  for (const auto& [node, all] : spans_) At(node, excuse) += spans;
}

}  // namespace varve::sim
