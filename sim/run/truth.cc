#include "sim/run/truth.h"

#include <ranges>

namespace varve::sim {

Truth::Truth(const History& history) {
  Timestamp least = Timestamp::Max();
  for (const Write& write : std::views::reverse(history.writes)) {
    if (!write.committed) continue;
    const WorldTime sent = write.copies.front()->sent;
    oracle_.Apply(*write.committed, write.commit);
    commits_[*write.committed] = sent;
    if (!write.marker.empty()) changes_.insert(*write.committed);
    unsent_[sent] = least = std::min(least, *write.committed);
  }
  for (const Operation& operation : history.operations) {
    Timestamp& newest = answered_[operation.answered];
    newest = std::max(newest, operation.ts().value_or(Timestamp{}));
  }
  least = Timestamp::Max();
  for (const Operation& operation : std::views::reverse(history.operations)) {
    if (!operation.ok() || operation.when() != When::Latest()) continue;
    latest_[operation.sent] = least = std::min(least, operation.ts().value_or(least));
  }
  expiries_ = oracle_.Expiries();
  Timestamp greatest;
  for (auto& [when, ts] : answered_) ts = greatest = std::max(greatest, ts);
}

Timestamp Truth::NewestAnswer(WorldTime when) const {
  const auto later = answered_.upper_bound(when);
  return later == answered_.begin() ? Timestamp{} : std::prev(later)->second;
}

Timestamp Truth::LowerBound(WorldTime when) const {
  const auto later = commits_.upper_bound(NewestAnswer(when));
  return later == commits_.begin() ? Timestamp{} : std::prev(later)->first;
}

Timestamp Truth::NewestExpirySeen(WorldTime when) const {
  const auto later = expiries_.upper_bound(NewestAnswer(when));
  return later == expiries_.begin() ? Timestamp{} : *std::prev(later);
}

Timestamp Truth::UpperBound(WorldTime when) const {
  const auto later = unsent_.upper_bound(when);
  return later == unsent_.end() ? Timestamp::Max() : later->second - 1us;
}

std::vector<Timestamp> Truth::States(Timestamp first, Timestamp last) const {
  if (first > last) return {};
  std::vector<Timestamp> states = {first};
  for (auto next = commits_.upper_bound(first); next != commits_.end() && next->first <= last;
       ++next) {
    states.push_back(next->first);
  }
  return states;
}

std::vector<Timestamp> Truth::StatesAndExpiries(Timestamp first, Timestamp last) const {
  std::vector<Timestamp> states = States(first, last);
  for (auto next = expiries_.upper_bound(first); next != expiries_.end() && *next - 1us <= last;
       ++next) {
    states.insert(states.end(), {*next - 1us, std::min(*next, last)});
  }
  return states;
}

std::optional<WorldTime> Truth::LastMomentAtOrBefore(Timestamp ts) const {
  const auto later = commits_.upper_bound(ts);
  if (later == commits_.begin()) return std::nullopt;
  return std::prev(later)->second;
}

std::optional<WorldTime> Truth::FirstSightAfter(Timestamp ts) const {
  const auto next = commits_.upper_bound(ts);
  if (next == commits_.end()) return std::nullopt;
  const auto sight = std::ranges::find_if(
      answered_, [&](const auto& answer) { return answer.second >= next->first; });
  if (sight == answered_.end()) return std::nullopt;
  return sight->first;
}

bool Truth::LatestLacked(Timestamp ts, WorldTime when) const {
  const auto later = latest_.upper_bound(when);
  if (later == latest_.end()) return false;
  const auto lacked = changes_.upper_bound(later->second);
  return lacked != changes_.end() && *lacked <= ts;
}

}  // namespace varve::sim
