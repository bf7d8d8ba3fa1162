#include "cache/copies/copier.h"

#include <algorithm>

#include "cache/pieces/fetch.h"

namespace varve {
namespace {

// Bounds the search for a unit whose home is not busy.
constexpr size_t kMostPassedOver = 256;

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
    if (!added && !job.queued) continue;
    const Need most = added ? need : std::min(need, (*job.queued)->first.need);
    // A unit keeps its place, unless it is more urgent or its home has come or gone.
    if (!added && (*job.queued)->first.need == most &&
        (*job.queued)->first.elsewhere != placement.home) {
      continue;
    }
    Dequeue(job);
    const bool only_data = unit.offset + unit.size + unit.size / 2 < unit.object_size;
    job.queued =
        queue_.emplace(Rank{!placement.home, most, batch, only_data, placement.affinity}, unit);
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
    const Future<Done> done = found->second.waiters.emplace_back().future();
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
  for (const Promise<Done>& waiter : job.mapped().waiters) waiter.Set({});
}

void Copier::StartJobs() {
  if (queued_home_bytes_ > tuning_.cold_home_bytes) home_.SetCold(true);
  if (queued_home_bytes_ == 0) home_.SetCold(false);
  pace_.SetBacklog(queued_bytes_);
  peers_.SetCongested(home_.cold() || queued_bytes_ > tuning_.congesting_bytes);
  if (jobs_.empty()) window_.ForgetPeers();
  size_t passed_over = 0;
  for (auto next = queue_.begin(); next != queue_.end() && MayStart(next->first);) {
    const auto [rank, unit] = *next++;
    // Copies from a slow home last longest. With no limit for each home they would come to fill
    // the window, and nothing would be copied from the others.
    std::string home = rank.elsewhere ? peers_.Place(unit).peer.value_or("") : "";
    if (rank.elsewhere && copying_from_.count(home) >= MostFromOneHome()) {
      if (++passed_over == kMostPassedOver) return;
      continue;
    }
    Dequeue(jobs_.at(PieceKey(unit)));
    if (rank.elsewhere) {
      peers_.Spawn(Run(unit, copying_from_.insert(std::move(home))));
    } else {
      ++filling_;
      peers_.Spawn(Run(unit, std::nullopt));
    }
  }
}

// A leader takes half, since its link also carries the log. With none, no slice would ever come to
// widen the window again.
size_t Copier::MostCopies() const {
  return std::max<size_t>(window_.Size(queued_bytes_) / (peers_.ring().spares_self() ? 2 : 1), 1);
}

// Twice an even share of the copies, rounded up.
size_t Copier::MostFromOneHome() const {
  const size_t others = std::max<size_t>(peers_.ring().homes(), 2) - 1;
  return (2 * MostCopies() + others - 1) / others;
}

bool Copier::MayStart(const Rank& rank) const {
  return rank.elsewhere ? copying_from_.size() < MostCopies() : filling_ < tuning_.background_fills;
}

Task<> Copier::Run(Piece unit, std::optional<Homes::iterator> home) {
  if (!units_.Contains(unit) && co_await DiskAccepts(unit)) {
    // Its home may have changed while it was queued.
    if (peers_.Place(unit).home) {
      std::ignore = co_await home_.Fill({unit, {}});
    } else {
      co_await Copy(unit);
    }
  }
  const std::lock_guard lock(mutex_);
  if (home) {
    copying_from_.erase(*home);
  } else {
    --filling_;
  }
  Finish(unit);
  StartJobs();
}

Task<> Copier::Copy(Piece unit) {
  std::string bytes;
  bytes.reserve(unit.size);
  while (bytes.size() < unit.size) {
    const UnitPart slice{
        unit, {bytes.size(), std::min(tuning_.copy_slice_bytes, unit.size - bytes.size())}};
    const Future<Done> turn = pace_.Turn(slice.wanted.size);
    const bool behind_pace = turn.ready();
    co_await turn;
    const Placement placement = peers_.Place(unit);
    const Instant asked_at = Now();
    const PeerAnswer answer = co_await peers_.Ask(placement, {Want::kUnit, slice.piece()});
    if (!answer || !placement.peer) co_return;
    bytes.append(answer->view());
    const std::lock_guard lock(mutex_);
    window_.Record(Now(), *placement.peer, Elapsed(asked_at, Now()), behind_pace);
  }
  CountCopy(unit);
  if (co_await DiskAccepts(unit)) units_.Add(unit, Bytes(std::move(bytes)));
}

// Waits a while for a disk that is behind with its writes, so that copies go no faster than it.
Task<bool> Copier::DiskAccepts(Piece unit) {
  for (const Instant deadline = Now() + tuning_.disk_room_patience; !units_.Accepts(unit);) {
    if (Now() >= deadline || unit.size > units_.budget()) co_return false;
    co_await Sleep(tuning_.disk_room_patience / 20);
  }
  co_return true;
}

}  // namespace varve
