#include "cache/copier.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

namespace varve {
namespace {

// Few, since copies share the node's link with its records and its readers' blocks.
constexpr int kMaxCopies = 4;
constexpr size_t kBringers = 2;

}  // namespace

// The whole cluster waits for the units whose home this is, so they come first.
void Copier::CopySoon(const Piece& unit) {
  if (copying_ < kMaxCopies && !home_.backlogged()) Executor::Current().tasks().Spawn(Copy(unit));
}

// Every node does this at once. Each begins with the units whose home it is, and then copies the
// rest in an order of its own, so that they do not all turn to one peer.
Task<> Copier::BringAll(std::vector<Piece> units) {
  std::vector<std::pair<std::pair<bool, double>, Piece>> ranked;
  ranked.reserve(units.size());
  for (const Piece& unit : units) {
    const Placement placement = peers_.Place(unit);
    ranked.push_back({{placement.home, placement.affinity}, unit});
  }
  std::ranges::sort(ranked, {}, [](const auto& entry) { return entry.first; });
  std::ranges::transform(ranked, units.begin(), [](const auto& entry) { return entry.second; });

  TaskScope scope;
  std::vector<Future<Unit>> bringers;
  while (bringers.size() < kBringers) bringers.push_back(Start(scope, BringFrom(units)));
  for (const Future<Unit>& bringer : bringers) co_await bringer;
}

Task<Unit> Copier::BringFrom(std::vector<Piece>& units) {
  while (!units.empty()) {
    const Piece unit = units.back();
    units.pop_back();
    if (units_.Contains(unit)) continue;
    // A disk that is behind with its writes sets the pace.
    if (!units_.Accepts(unit)) co_await Sleep(100ms);
    if (peers_.Place(unit).home) {
      std::ignore = co_await home_.Fill(unit);
    } else {
      co_await Copy(unit);
    }
  }
  co_return kOk;
}

Task<> Copier::Copy(Piece unit) {
  std::ignore = co_await copies_.Join(PieceKey(unit), CopyAlone(unit));
}

Task<Result<Bytes>> Copier::CopyAlone(Piece unit) {
  if (units_.Contains(unit) || !units_.Accepts(unit)) co_return Bytes();
  ++copying_;
  const absl::Cleanup leave = [this] { --copying_; };
  if (const Instant start = pace_.Reserve(Now()); start > Now()) co_await SleepUntil(start);
  if (const PeerAnswer bytes = co_await peers_.Ask(peers_.Place(unit), {Want::kUnit, unit})) {
    units_.Add(unit, *bytes);
  }
  co_return Bytes();
}

}  // namespace varve
