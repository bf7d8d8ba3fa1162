#include <algorithm>
#include <ranges>

#include "sim/run/checks.h"

namespace varve::sim {
namespace {

// The share of a time that the fastest clock takes to count it.
WorldTime Hastened(Duration time) { return time * 98 / 100; }

Oracle::Deletes DeletesSeen(const History& history) {
  Oracle::Deletes deletes;
  for (const Operation& operation : history.operations) {
    const auto* call = operation.As<ChangesCall>();
    if (call == nullptr) continue;
    for (const KeyChange& change : call->answer.changes) {
      if (!change.value) deletes[change.key].insert(change.version);
    }
  }
  return deletes;
}

// A key's first change in a page may follow an expiry whose delete came earlier, and which no
// consumer was shown. The oracle takes a delete at `since` only if the key had expired by then.
void AddImpliedDeletes(const ChangesCall& call, Oracle::Deletes& deletes) {
  std::set<std::string_view> met;
  for (const KeyChange& change : call.answer.changes) {
    if (!met.insert(change.key).second || !call.query.with_old || change.old) continue;
    std::set<Timestamp>& seen = deletes[change.key];
    if (seen.upper_bound(call.since) == seen.lower_bound(change.version)) seen.insert(call.since);
  }
}

void CheckPage(History& history, const Truth& truth, Oracle::Deletes deletes,
               const Operation& operation) {
  const auto& [since, query, block, page] = *operation.As<ChangesCall>();
  const auto expect = [&](bool holds, std::string_view promise) {
    history.Expect(holds, operation, promise);
  };
  const auto shown = [&query = query](const std::optional<Bytes>& value) {
    return value && query.keys_only ? Bytes() : value;
  };
  const auto same = [&, &query = query](const KeyChange& change, const KeyChange& real) {
    return change.version == real.version && change.key == real.key &&
           change.value == shown(real.value) &&
           change.old == (query.with_old ? shown(real.old) : std::nullopt);
  };
  AddImpliedDeletes(*operation.As<ChangesCall>(), deletes);
  expect(page.ts >= since, "a feed never goes back");
  expect(std::ranges::equal(page.changes,
                            truth.oracle().Changes(since, page.ts, query.range, deletes), same),
         "a feed skips and repeats nothing");
  expect(page.changes.size() <= query.limit ||
             page.changes[query.limit - 1].version == page.changes.back().version,
         "a page of changes passes its limit only to end a commit");
  if (!page.changes.empty()) return;
  expect(page.ts >= truth.LowerBound(operation.sent), "an empty page is as fresh as LATEST");
  expect(operation.answered - operation.sent >= Hastened(block), "BLOCK waits for a change");
}

using Moves = std::vector<const Operation*>;
using Places = std::vector<std::optional<Timestamp>>;

// Where the cursor may have been at some moment of that time. Unset is nowhere.
Places PlacesDuring(const Moves& moves, WorldTime from, WorldTime to) {
  std::optional<Timestamp> settled;
  for (const Operation* move : moves) {
    if (move->answered < from) settled = std::max(settled, move->ts());
  }
  Places places;
  if (!settled) places.emplace_back();
  for (const Operation* move : moves) {
    const bool replaced = move->ts() && move->ts() < settled;
    if (move->sent <= to && !replaced) places.push_back(CommandOf<MoveCursor>(*move)->ts);
  }
  return places;
}

void CheckCursor(History& history, const Truth& truth, const std::string& name, const Moves& moves,
                 Duration least_retention) {
  for (const Operation& operation : history.operations) {
    const auto* listing = operation.As<CursorsCall>();
    if (listing == nullptr || !operation.ok()) continue;
    const auto listed = std::ranges::find(listing->answer, name, &FeedCursor::name);
    const auto place = listed == listing->answer.end() ? std::nullopt : std::optional(listed->ts);
    history.Expect(
        std::ranges::count(PlacesDuring(moves, operation.sent, operation.answered), place) > 0,
        operation, "a cursor is where it was last put");
  }
  for (const auto& [when, horizon] : history.horizons) {
    const auto holds = [&, when = when, horizon = horizon](std::optional<Timestamp> place) {
      if (!place || *place >= horizon) return false;
      const std::optional<WorldTime> made = truth.LastMomentAtOrBefore(*place);
      return made && when < *made + Hastened(least_retention);
    };
    if (std::ranges::all_of(PlacesDuring(moves, when, when), holds)) {
      history.Violate("the horizon was {} at {} ns, past the cursor {}", horizon, when.count(),
                      name);
    }
  }
}

}  // namespace

void CheckFeed(History& history, const Truth& truth) {
  const Oracle::Deletes deletes = DeletesSeen(history);
  std::map<std::string, Moves> cursors;
  Duration least_retention = history.first_settings.cursor_retention;
  for (const Operation& operation : history.operations) {
    if (operation.ok() && operation.As<ChangesCall>() != nullptr) {
      CheckPage(history, truth, deletes, operation);
    }
    if (operation.refused()) continue;
    if (const auto* move = CommandOf<MoveCursor>(operation)) {
      cursors[move->name].push_back(&operation);
    }
    const auto* setting = CommandOf<Configure>(operation);
    if (setting != nullptr && setting->changes.front().name == kCursorRetentionSetting) {
      least_retention = std::min(least_retention, setting->changes.front().value);
    }
  }
  for (const auto& [name, moves] : cursors) {
    CheckCursor(history, truth, name, moves, least_retention);
  }
}

}  // namespace varve::sim
