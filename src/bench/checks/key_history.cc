#include "bench/checks/key_history.h"

#include <algorithm>

namespace varve::bench {
namespace {

std::string Describe(const KeyState& state) {
  if (!state.present) return fmt::format("deleted at {}", state.ts);
  return fmt::format("write {} with version {}", state.write, state.ts);
}

std::string Describe(const Condition& condition) {
  std::string text;
  if (condition.present) text += *condition.present ? " present" : " absent";
  if (condition.version) text += fmt::format(" version {}", *condition.version);
  if (condition.read_at) text += fmt::format(" unchanged since {}", *condition.read_at);
  return text.empty() ? "none" : text.substr(1);
}

}  // namespace

bool Condition::HoldsIn(const KeyState& state) const {
  return present.value_or(state.present) == state.present &&
         version.value_or(state.version()) == state.version() &&
         read_at.value_or(state.ts) >= state.ts;
}

WriteId KeyHistory::Begin(bool deletes, Timestamp closed) {
  if (!unsettled_) unsettled_ = std::make_unique<Unsettled>();
  unsettled_->in_flight.push_back({++last_begun_, deletes, closed});
  return last_begun_;
}

void KeyHistory::Settle(WriteId write, const Result<Timestamp>& outcome, Objections& objections) {
  auto& [in_flight, in_doubt, waiting] = *unsettled_;
  const auto attempt = std::ranges::find(in_flight, write, &Attempt::write);
  INVARIANT(attempt != in_flight.end(), "a write is settled once");
  if (outcome.ok() && *outcome <= attempt->closed) {
    objections.push_back(fmt::format("write {} committed at {}, but was sent after {} was closed",
                                     write, *outcome, attempt->closed));
  }
  if (outcome.ok()) Insert({*outcome, write, !attempt->deletes}, objections);
  if (outcome.Is(ErrorCode::kUnknown)) in_doubt.push_back(*attempt);
  in_flight.erase(attempt);

  auto next = waiting.begin();
  for (; next != waiting.end(); ++next) {
    if (!in_flight.empty() && in_flight.front().write <= next->last_begun) break;
    Decide(*next, objections);
  }
  waiting.erase(waiting.begin(), next);
  if (in_flight.empty() && in_doubt.empty()) unsettled_.reset();
}

void KeyHistory::Judge(const Claim& claim, Objections& objections) {
  if (unsettled_ && !unsettled_->in_flight.empty()) {
    unsettled_->waiting.push_back({claim, last_begun_});
  } else {
    Decide({claim, last_begun_}, objections);
  }
}

KeyHistory::Commit* KeyHistory::At(Timestamp ts) {
  if (newest().ts <= ts) return &commits_.back();
  return std::partition_point(commits_.begin() + 1, commits_.end(),
                              [&](const Commit& commit) { return commit.state.ts <= ts; }) -
         1;
}

void KeyHistory::Insert(const KeyState& state, Objections& objections) {
  Commit* before = At(state.ts);
  if (const Timestamp until = std::max(before->state.ts, before->read_until); until >= state.ts) {
    objections.push_back(fmt::format("it became {}, but at {} it was {}", Describe(state), until,
                                     Describe(before->state)));
  }
  commits_.insert(before + 1, {.state = state});
}

bool KeyHistory::InDoubtAt(Timestamp ts, bool deletes_only) const {
  return unsettled_ && std::ranges::any_of(unsettled_->in_doubt, [&](const Attempt& attempt) {
           return attempt.closed < ts && (attempt.deletes || !deletes_only);
         });
}

void KeyHistory::ResolveDoubt(const ReadClaim& read, Objections& objections) {
  if (!unsettled_) return;
  const size_t shown = std::erase_if(unsettled_->in_doubt, [&](const Attempt& attempt) {
    return attempt.write == read.write && !attempt.deletes && attempt.closed < read.version;
  });
  if (shown > 0) Insert({read.version, read.write}, objections);
}

void KeyHistory::Decide(const Waiting& waiting, Objections& objections) {
  if (const auto* read = std::get_if<ReadClaim>(&waiting.claim)) {
    Decide(*read, objections);
  } else if (const auto* commit = std::get_if<CommitClaim>(&waiting.claim)) {
    Decide(*commit, objections);
  } else {
    Decide(std::get<ConflictClaim>(waiting.claim), waiting.last_begun, objections);
  }
}

void KeyHistory::Decide(const ReadClaim& read, Objections& objections) {
  const bool found = read.version != Timestamp{};
  if (found) ResolveDoubt(read, objections);
  auto& [state, read_until] = *At(read.ts);
  if (found && read.version == state.version() && read.write == state.write) {
    read_until = std::max(read_until, read.ts);
  } else if (found || (state.present && !InDoubtAt(read.ts, /*deletes_only=*/true))) {
    objections.push_back(fmt::format(
        "a read at {} found {}, but it was {}", read.ts,
        found ? Describe(KeyState{read.version, read.write}) : "nothing", Describe(state)));
  }
}

void KeyHistory::Decide(const CommitClaim& commit, Objections& objections) {
  const KeyState& before = At(commit.ts - 1us)->state;
  if (commit.condition.HoldsIn(before) || InDoubtAt(commit.ts, /*deletes_only=*/false)) return;
  objections.push_back(fmt::format("a write with the condition '{}' committed at {}, but it was {}",
                                   Describe(commit.condition), commit.ts, Describe(before)));
}

void KeyHistory::Decide(const ConflictClaim& conflict, WriteId last_begun, Objections& objections) {
  const auto could_refuse = [&](const Commit& commit) {
    return commit.state.write <= last_begun && !conflict.condition.HoldsIn(commit.state);
  };
  Commit* first = At(conflict.acknowledged);
  if (std::any_of(first, commits_.end(), could_refuse) ||
      InDoubtAt(Timestamp::Max(), /*deletes_only=*/false)) {
    return;
  }
  objections.push_back(fmt::format("a write with the condition '{}' got CONFLICT, but it was {}",
                                   Describe(conflict.condition), Describe(first->state)));
}

}  // namespace varve::bench
