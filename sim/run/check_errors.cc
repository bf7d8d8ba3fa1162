#include <algorithm>

#include "sim/run/checks.h"

namespace varve::sim {
namespace {

// How many moments of a run are sampled for the tally.
constexpr int kSamples = 8;
// A leader counts a node as live for this long after hearing from it.
constexpr Duration kLiveWithin = 1s;

// A node knows the moment that an age names to within the store's whole second, and as much again.
constexpr Duration kAgeDoubt = 2 * kClockTolerance;

// Other checks judge these against the state of the cluster.
bool IsVerdict(const Operation& operation) {
  if (operation.Is(ErrorCode::kConflict) || operation.Is(ErrorCode::kInvalid) ||
      operation.Is(ErrorCode::kLate)) {
    return operation.As<CommitCall>() != nullptr;
  }
  return operation.Is(ErrorCode::kFuture) || operation.Is(ErrorCode::kTooOld) ||
         operation.Is(ErrorCode::kNoPin) || operation.Unplaced(ErrorCode::kTooOld);
}

// ERR says that nothing happened, so only UNKNOWN may say that the leader stepped down.
bool IsFailedHandover(const Operation& operation) {
  const std::string& message = operation.error->message;
  const bool moved = message.ends_with("leads instead") || message.ends_with("leads again");
  return operation.As<StepDownCall>() != nullptr &&
         operation.Is(moved ? ErrorCode::kUnknown : ErrorCode::kInvalid);
}

bool Is(Asker asker, const Operation& operation) {
  if (asker == Asker::kCommitter) return operation.As<CommitCall>() != nullptr;
  return asker != (operation.writes() ? Asker::kReader : Asker::kWriter);
}

bool Matches(const ErrorRule& rule, const Operation& operation) {
  if (rule.fails_places && operation.Unplaced(rule.code)) return true;
  return operation.Is(rule.code) && Is(rule.asker, operation) &&
         operation.error->message.find(rule.text) != std::string::npos;
}

class ErrorChecker {
 public:
  ErrorChecker(History& history, const Plan& plan, const Truth& truth, const Excuses& excuses)
      : history_(history), plan_(plan), truth_(truth), excuses_(excuses) {}

  void Check(const Operation& operation) {
    const WorldTime began = Began(operation);
    if (!operation.error || IsVerdict(operation) || IsTooLarge(operation)) return;
    if (operation.presumed_late()) return;  // CheckWrites holds it to the truth.
    if (IsAgeInDoubt(operation) || CopyWasOvertaken(operation)) return;
    if (IsFailedHandover(operation)) return CheckHandover(operation);
    if (operation.Is(ErrorCode::kCorrupt)) CheckDamage(operation, began);
    const ErrorRule* closest = nullptr;
    for (const ErrorRule& rule : rules_) {
      if (!Matches(rule, operation)) continue;
      // A place is a write, which shares no patience.
      const WorldTime from = operation.Unplaced(rule.code) ? operation.sent : began;
      // A read that is not tried fails for the waits of those before it.
      const bool untried = rule.text == std::string_view("waited in vain");
      const Duration ahead = untried ? backlogs_[operation.connection].ahead : 0s;
      if (const auto excuse = FindExcuse(rule, operation.node, from, operation.answered,
                                         std::max(ahead, Ahead(operation)))) {
        ++tally_.rules.at(&rule - rules_.data()).errors.at(static_cast<size_t>(*excuse));
        return;
      }
      if (closest == nullptr) closest = &rule;
    }
    if (closest == nullptr) {
      return history_.Expect(false, operation, "an error is one that the request can have");
    }
    history_.Violate("an error has an excuse: {}. It takes {} ms. In force, in ms:{}",
                     Describe(operation), closest->wait / 1ms,
                     InForce(operation.node, began - closest->before, operation.answered));
  }

  // Tries every rule on requests that were never made, to show how often it would refuse one.
  void Sample() {
    for (int sample = 0; sample < kSamples; ++sample) {
      const WorldTime sent = plan_.duration * (2 * sample + 1) / (2 * kSamples);
      const std::string node = NodeName(sample % plan_.nodes.size());
      for (size_t i = 0; const ErrorRule& rule : rules_) {
        const Duration time = std::max(rule.wait - rule.before, plan_.store.most_latency);
        ErrorTally::Counts& counts = tally_.rules.at(i++);
        ++counts.moments;
        if (FindExcuse(rule, node, sent, sent + time)) ++counts.excused_moments;
      }
    }
  }

  const ErrorTally& tally() const { return tally_; }

 private:
  struct Backlog {
    WorldTime began;
    WorldTime ended = WorldTime::min();
    Duration ahead{};  // The most of those that could not catch up.
  };

  // A read whose reply could never fit in its node's buffers is refused.
  bool IsTooLarge(const Operation& operation) const {
    for (size_t i = 0; i < plan_.nodes.size() && operation.Is(ErrorCode::kOverloaded); ++i) {
      if (NodeName(i) != operation.node) continue;
      return operation.charged / ReadBudget::kCopies >
             MemoryBudget(plan_.nodes[i].buffer_bytes).room();
    }
    return false;
  }

  // An age is refused if it falls before a takeover, and so long after a write whose confirmation
  // was never logged that to leave it out could make the answer over kMaxLag too old.
  bool IsAgeInDoubt(const Operation& operation) const {
    if (!operation.Is(ErrorCode::kInvalid) || !operation.when()) return false;
    if (!operation.error->message.starts_with("the log does not show")) return false;
    const Duration age = operation.when().value().ago;
    return std::ranges::any_of(history_.doubts, [&](const auto& doubt) {
      const WorldTime sent = truth_.LastMomentAtOrBefore(doubt.first).value_or(0s);
      return sent + kMaxLag - kAgeDoubt <= operation.answered - age &&
             operation.sent - age - kAgeDoubt <= doubt.second.seen;
    });
  }

  // A change of expiry copies a large value, in vain if another write of the key commits meanwhile.
  bool CopyWasOvertaken(const Operation& operation) const {
    if (operation.error->message.find("could not be copied") == std::string::npos) return false;
    const Write& own = *operation.As<CommitCall>()->write;
    const Timestamp known = truth_.LowerBound(operation.sent - kLongestHeartbeat);
    const auto overtakes = [&](const Op& op, const Write& other) {
      return &other != &own && other.committed > known &&
             other.copies.front()->sent <= operation.answered &&
             std::ranges::count(other.commit.ops, op.key, &Op::key) > 0;
    };
    return std::ranges::any_of(own.commit.ops, [&](const Op& op) {
      return op.kind == OpKind::kExpire &&
             std::ranges::any_of(history_.writes, std::bind_front(overtakes, std::cref(op)));
    });
  }

  // When the request's troubles may have begun. Call it for every request, in order.
  WorldTime Began(const Operation& operation) {
    if (operation.error && operation.error->message.ends_with("connection was lost")) {
      return operation.connected;
    }
    if (operation.writes()) return operation.sent;
    // The reads of a backlog share their patience.
    Backlog& backlog = backlogs_[operation.connection];
    if (operation.sent > backlog.ended) backlog = {.began = operation.sent};
    if (operation.Is(ErrorCode::kLagging) &&
        operation.error->message.find("could not catch up") != std::string::npos) {
      backlog.ahead = std::max(backlog.ahead, Ahead(operation));
    }
    backlog.ended = std::max(backlog.ended, operation.answered);
    return backlog.began;
  }

  // How long a read may have had to wait for its timestamp to come, and a record to close it.
  Duration Ahead(const Operation& operation) const {
    const When when = operation.when().value_or(When::Latest());
    if (when.kind == When::Kind::kAgo) return std::max<Duration>(kLongestHeartbeat - when.ago, 0s);
    const Duration ahead = when.ts - truth_.NewestAnswer(operation.sent);
    if (when.kind != When::Kind::kAt || ahead <= 0s) return 0s;
    return std::min(ahead, kMaxFuture) + kLongestHeartbeat;
  }

  // The excuse that held longest, if together they are enough.
  std::optional<Excuse> FindExcuse(const ErrorRule& rule, const std::string& node, WorldTime from,
                                   WorldTime to, Duration ahead = 0s) const {
    from -= rule.before;
    const Spans held = excuses_.During(node, rule.excuses, from, to);
    if (held.empty() || Length(held) < rule.wait - rule.foresight - ahead - excuses_.usual_time()) {
      return std::nullopt;
    }
    // The fastest clock gains 1%.
    if (to - from < rule.wait * 98 / 100) return std::nullopt;
    if (!rule.at_end.empty() &&
        excuses_.During(node, rule.at_end, to - excuses_.usual_time(), to).empty()) {
      return std::nullopt;
    }
    return std::ranges::max(rule.excuses, {}, [&](Excuse excuse) {
      return Length(excuses_.During(node, {excuse}, from, to));
    });
  }

  // The rules ask only that some table or blob was garbled.
  void CheckDamage(const Operation& operation, WorldTime began) {
    const std::string& message = operation.error->message;
    const auto names = [&](std::string_view text) { return message.find(text) != message.npos; };
    if (!names("tables/") && !names("blobs/")) return;
    const bool garbled = std::ranges::any_of(history_.troubles, [&](const Trouble& trouble) {
      return trouble.harm == Harm::kGarbled && names(trouble.subject) &&
             (operation.writes() || trouble.node == operation.node) &&
             trouble.from <= operation.answered && trouble.to >= began;
    });
    history_.Expect(garbled, operation, "CORRUPT names an object that was garbled");
  }

  // A handover fails only if no node that was asked for is fit to take over, or another is under
  // way.
  void CheckHandover(const Operation& operation) {
    using enum Excuse;
    const WorldTime from = operation.sent - kLiveWithin;
    const bool raced = std::ranges::any_of(history_.operations, [&](const Operation& other) {
      return &other != &operation && other.As<StepDownCall>() != nullptr &&
             other.sent <= operation.answered && other.answered >= from;
    });
    const std::string& successor = operation.As<StepDownCall>()->successor;
    size_t fit = 0;
    size_t asked = 0;
    for (size_t i = 0; i < plan_.nodes.size(); ++i) {
      const Spans unfit = excuses_.During(NodeName(i),
                                          {kDown, kFrozen, kCutOff, kLinksNarrow, kIngestFull,
                                           kStoreLost, kLogFaulty, kCatchingUp, kLeaderUnfit},
                                          from, operation.answered);
      const bool asked_for = successor.empty() || successor == NodeName(i);
      if (!asked_for || !plan_.nodes[i].may_lead) continue;
      ++asked;
      if (unfit.empty()) ++fit;
    }
    // The leader chose a node that then failed, and after its lease any node could win.
    if (fit < asked && operation.error->message.starts_with("no other node took over")) return;
    // If any node was asked for, one of them is the leader.
    history_.Expect(raced || fit <= (successor.empty() ? 1 : 0), operation,
                    "a fit successor takes over");
  }

  std::string InForce(const std::string& node, WorldTime from, WorldTime to) const {
    std::string text;
    for (size_t i = 0; i < kExcuses; ++i) {
      const Spans held = excuses_.During(node, {static_cast<Excuse>(i)}, from, to);
      if (!held.empty()) text += fmt::format(" {} {};", kExcuseNames.at(i), Length(held) / 1ms);
    }
    return text;
  }

  History& history_;
  const Plan& plan_;
  const Truth& truth_;
  const Excuses& excuses_;
  const std::vector<ErrorRule> rules_ = ErrorRules(plan_);
  std::map<size_t, Backlog> backlogs_;  // By connection.
  ErrorTally tally_{};
};

}  // namespace

ErrorTally CheckErrors(History& history, const Plan& plan, const Truth& truth,
                       const Excuses& excuses) {
  ErrorChecker checker(history, plan, truth, excuses);
  for (const Operation& operation : history.operations) checker.Check(operation);
  checker.Sample();
  return checker.tally();
}

}  // namespace varve::sim
