#include "sim/world/process.h"

#include <algorithm>

#include "base/limits.h"

namespace varve::sim {
namespace {

constexpr int64_t kMillion = 1'000'000;
// How long a thread may take to notice work.
constexpr WorldTime kLongestWake = 20us;
// How long a busy thread may leave the work of one that rides on it.
constexpr WorldTime kLongestPause = 400us;
// Timers further off than this never fire, so that no arithmetic overflows.
constexpr WorldTime kForever = 24h * 365 * 20;

WorldTime Scale(WorldTime time, int64_t numerator, int64_t denominator) {
  return WorldTime(static_cast<int64_t>(__int128{time.count()} * numerator / denominator));
}

}  // namespace

class Process::Thread : public Executor {
 public:
  explicit Thread(Process& process) : process_(process) {}

  Process& process() const { return process_; }

  void Post(Callback callback) override {
    if (!process_.alive_) return;
    ready_.push_back(std::move(callback));
    Wake();
  }

  void PostAt(Instant when, Callback callback) override {
    if (!process_.alive_) return;
    if (free_timers_.empty()) {
      free_timers_.push_back(timers_.size());
      timers_.emplace_back();
    }
    const size_t timer = free_timers_.back();
    free_timers_.pop_back();
    timers_[timer] = std::move(callback);
    Schedule(timer, when);
  }

  Instant Now() const override { return process_.Now(); }
  Timestamp WallTime() const override { return process_.WallTime(); }
  uint64_t Random() override { return draws_.Next(); }

  void Resume() {
    for (const auto& [timer, when] : std::exchange(stopped_timers_, {})) Schedule(timer, when);
    Wake();
  }

  void Wake() {
    if (ready_.empty() || std::exchange(waking_, true)) return;
    const WorldTime longest = riding() ? kLongestPause : kLongestWake;
    process_.world_.After(WorldTime(wakes_.Below(longest.count())), [this] {
      waking_ = false;
      TakeTurn();
    });
  }

  void Stop() {
    const Enter enter(*this);
    tasks().Cancel();
    ready_.clear();
    timers_.clear();
  }

 private:
  void Schedule(size_t timer, Instant when) {
    process_.world_.At(process_.TrueTimeOf(when), [this, timer, when] { Fire(timer, when); });
  }

  void Fire(size_t timer, Instant when) {
    if (!process_.alive_) return;
    if (process_.stopped_at_) {
      stopped_timers_.emplace_back(timer, when);
      return;
    }
    if (Now() < when) return Schedule(timer, when);
    ready_.push_back(std::move(timers_[timer]));
    free_timers_.push_back(timer);
    riding() ? Wake() : TakeTurn();
  }

  bool riding() const { return process_.carrier_ != nullptr && this == &process_.executor(); }

  void TakeTurn() {
    const auto carry = [this] {
      if (process_.carrier_ == this) process_.threads_.front()->RunReady();
    };
    carry();
    RunReady();
    carry();
  }

  void RunReady() {
    if (process_.paused_) return;
    const Enter enter(*this);
    running_.swap(ready_);
    for (Callback& callback : running_) std::exchange(callback, nullptr)();
    running_.clear();
  }

  Process& process_;
  sim::Random draws_ = process_.world_.Stream("draws of " + process_.name_);
  sim::Random wakes_ = process_.world_.Stream("wakes of " + process_.name_);
  std::vector<Callback> ready_;
  std::vector<Callback> running_;
  // Kept here and not in the world's events, so that a crash destroys them at once.
  std::vector<Callback> timers_;
  std::vector<size_t> free_timers_;
  std::vector<std::pair<size_t, Instant>> stopped_timers_;
  bool waking_ = false;
};

Process::Process(World& world, std::string name, ClockError error)
    : world_(world),
      name_(std::move(name)),
      error_(error),
      origin_(world.Stream("uptime of " + name_).Between(1s, 24h * 100)) {
  AddExecutor();
}

Process::~Process() = default;

Process& Process::Current() { return dynamic_cast<Thread&>(Executor::Current()).process(); }

Executor& Process::executor() const { return *threads_.front(); }

Executor& Process::AddExecutor() { return *threads_.emplace_back(std::make_unique<Thread>(*this)); }

void Process::Pause() {
  if (!std::exchange(paused_, true)) paused_at_ = Now();
}

void Process::PauseWithClock() {
  Pause();
  stopped_at_ = Now();
}

void Process::Resume() {
  if (std::exchange(paused_, false) && Now() - paused_at_ > kLongPause)
    long_pause_ended_at_ = Now();
  if (const auto stopped_at = std::exchange(stopped_at_, std::nullopt))
    origin_ -= Now() - *stopped_at;
  for (const auto& thread : threads_) thread->Resume();
}

void Process::Crash() {
  alive_ = false;
  for (const auto& thread : threads_) thread->Stop();
}

Instant Process::Now() const {
  return stopped_at_.value_or(origin_ + Scale(world_.now(), kMillion + error_.drift_ppm, kMillion));
}

Timestamp Process::WallTime() const {
  return World::kGenesis + std::chrono::duration_cast<Duration>(world_.now()) + error_.wall_offset;
}

WorldTime Process::TrueTimeOf(Instant when) const {
  const WorldTime uptime = std::clamp(when, origin_, origin_ + kForever) - origin_;
  return Scale(uptime, kMillion, kMillion + error_.drift_ppm) + 1ns;
}

}  // namespace varve::sim
