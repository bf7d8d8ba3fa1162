#include "cache/copier.h"

#include <algorithm>

namespace varve {
namespace {

// With its frame, a slice is one packet where packets are largest.
constexpr uint64_t kSliceBytes = 56 * kKiB;
constexpr size_t kMostFills = 4;
// Enough to keep the pace with peers 25 ms away.
constexpr size_t kMostPaced = 12;
constexpr size_t kMostRushed = 6;
constexpr uint64_t kBacklogPerRushed = 96 * kMiB;
// A home with more than this to fetch is cold, and takes whole units as fast as they come.
constexpr uint64_t kColdHomeBytes = 32 * kMiB;
constexpr Duration kDiskPatience = 1s;

}  // namespace

void Copier::Add(const std::vector<Piece>& units, Need need) {
  std::unique_lock lock(mutex_);
  const uint64_t batch = ++batches_;
  lock.unlock();
  for (const Piece& unit : units) {
    if (units_.Contains(unit)) continue;
    const Placement placement = peers_.Place(unit);
    const std::lock_guard held(mutex_);
    const auto [found, added] = jobs_.try_emplace(PieceKey(unit));
    Job& job = found->second;
    if (!added && (!job.queued || (*job.queued)->first.need <= need)) continue;
    Dequeue(job);
    job.queued = queue_.emplace(Rank{!placement.home, need, batch, placement.affinity}, unit);
    queued_bytes_ += unit.size;
    queued_home_bytes_ += placement.home ? unit.size : 0;
  }
  lock.lock();
  StartJobs();
}

Task<> Copier::BringAll(std::vector<Piece> units) {
  Add(units, Need::kPickup);
  for (const Piece& unit : units) {
    std::unique_lock lock(mutex_);
    const auto found = jobs_.find(PieceKey(unit));
    if (found == jobs_.end()) continue;
    const Future<Unit> done = found->second.waiters.emplace_back().future();
    lock.unlock();
    co_await done;
  }
}

void Copier::Forget(const Piece& unit) {
  const std::lock_guard lock(mutex_);
  const auto found = jobs_.find(PieceKey(unit));
  if (found == jobs_.end() || !found->second.queued) return;
  Dequeue(found->second);
  Finish(unit);
}

uint64_t Copier::backlog_bytes() const {
  const std::lock_guard lock(mutex_);
  return queued_bytes_;
}

void Copier::Dequeue(Job& job) {
  if (!job.queued) return;
  const auto& [rank, unit] = **job.queued;
  queued_bytes_ -= unit.size;
  queued_home_bytes_ -= rank.elsewhere ? 0 : unit.size;
  queue_.erase(*job.queued);
  job.queued.reset();
}

void Copier::Finish(const Piece& unit) {
  const auto job = jobs_.extract(PieceKey(unit));
  for (const Promise<Unit>& waiter : job.mapped().waiters) waiter.Set({});
}

void Copier::StartJobs() {
  if (queued_home_bytes_ > kColdHomeBytes) home_.SetCold(true);
  if (queued_home_bytes_ == 0) home_.SetCold(false);
  while (!queue_.empty()) {
    const std::optional<Way> way = WayFor(queue_.begin()->first);
    if (!way) return;
    const Piece unit = queue_.begin()->second;
    Dequeue(jobs_.at(PieceKey(unit)));
    ++running_[static_cast<size_t>(*way)];
    peers_.Spawn(Run(unit, *way));
  }
}

std::optional<Copier::Way> Copier::WayFor(const Rank& rank) const {
  if (!rank.elsewhere) {
    return running(Way::kFill) < kMostFills ? std::optional(Way::kFill) : std::nullopt;
  }
  const size_t may_rush = std::min<size_t>(queued_bytes_ / kBacklogPerRushed, kMostRushed);
  if (running(Way::kRushed) < may_rush) return Way::kRushed;
  return running(Way::kPaced) < kMostPaced ? std::optional(Way::kPaced) : std::nullopt;
}

Task<> Copier::Run(Piece unit, Way way) {
  if (!units_.Contains(unit) && co_await DiskAccepts(unit)) {
    // Its home may have changed while it was queued.
    if (peers_.Place(unit).home) {
      std::ignore = co_await home_.Fill({unit, {}});
    } else {
      co_await Copy(unit, way);
    }
  }
  const std::lock_guard lock(mutex_);
  --running_[static_cast<size_t>(way)];
  Finish(unit);
  StartJobs();
}

Task<> Copier::Copy(Piece unit, Way way) {
  std::string bytes;
  bytes.reserve(unit.size);
  while (bytes.size() < unit.size) {
    const UnitPart slice{unit, {bytes.size(), std::min(kSliceBytes, unit.size - bytes.size())}};
    if (way != Way::kRushed) co_await pace_.Turn(slice.wanted.size);
    const PeerAnswer answer = co_await peers_.Ask(peers_.Place(unit), {Want::kUnit, slice.piece()});
    if (!answer) co_return;
    bytes.append(answer->view());
  }
  if (co_await DiskAccepts(unit)) units_.Add(unit, Bytes(std::move(bytes)));
}

// A disk that is behind with its writes sets the pace.
Task<bool> Copier::DiskAccepts(Piece unit) {
  for (const Instant deadline = Now() + kDiskPatience; !units_.Accepts(unit);) {
    if (Now() >= deadline || unit.size > units_.budget()) co_return false;
    co_await Sleep(kDiskPatience / 20);
  }
  co_return true;
}

}  // namespace varve
