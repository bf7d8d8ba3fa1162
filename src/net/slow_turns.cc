#include "net/slow_turns.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ctime>

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "base/counter.h"

namespace varve {
namespace {

constexpr Duration kSlow = 2ms;
// A reading takes three system calls, so quick turns share one.
constexpr Duration kReadingInterval = 1ms;

Counter slow_turns("slow_turns", "Turns of a thread that clients wait for that took over 2 ms");
// These two are in the order of Holdup::Cause.
std::array<Counter, 4> lost{
    Counter("slow_turn_work_microseconds", "Time in slow turns in which the thread was running"),
    Counter("slow_turn_no_core_microseconds", "Time in slow turns in which it waited for a core"),
    Counter("slow_turn_blocked_microseconds", "Time in slow turns that waited for a lock or disk"),
    Counter("slow_turn_host_microseconds", "Time in slow turns in which the machine did not run")};
constexpr std::array kCauses{"its own work", "want of a core", "a lock or a disk", "the host"};

}  // namespace

ThreadUsage ThreadUsage::operator-(const ThreadUsage& earlier) const {
  return {running - earlier.running, queued - earlier.queued, waits - earlier.waits,
          faults - earlier.faults};
}

Holdup Holdup::Of(Duration turn, const ThreadUsage& used, int64_t sleeps) {
  const Duration running = std::min(used.running, turn);
  return std::ranges::max(
      {Holdup{Cause::kWork, running}, Holdup{Cause::kNoCore, used.queued},
       Holdup{used.waits > sleeps ? Cause::kBlocked : Cause::kHost, turn - running - used.queued}},
      {}, &Holdup::length);
}

SlowTurns::SlowTurns(std::string thread_name, Instant now)
    : thread_name_(std::move(thread_name)),
      schedule_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)),
      began_(now) {}

void SlowTurns::OnSlept(Instant due) {
  began_ = due;
  ++sleeps_;
}

void SlowTurns::End(Instant now) {
  if (now < read_at_ + kReadingInterval) return;
  read_at_ = now;
  const ThreadUsage usage = Read();
  const ThreadUsage used = usage - std::exchange(last_, usage);
  const int64_t sleeps = std::exchange(sleeps_, 0);
  const Duration turn = Elapsed(began_, now);
  const Duration length = std::max(turn, used.queued);
  if (length < kSlow) return;
  const Holdup holdup = Holdup::Of(turn, used, sleeps);
  const auto cause = static_cast<size_t>(holdup.cause);
  slow_turns.Add();
  lost.at(cause).Add(length / 1us);
  spdlog::debug("a turn of {} took {:.1f} ms, {:.1f} of them for {}, and had {} page faults",
                thread_name_, length / 1.0ms, holdup.length / 1.0ms, kCauses.at(cause),
                used.faults);
}

ThreadUsage SlowTurns::Read() const {
  timespec running{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &running);
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  // The second of its numbers is the time in the run queue.
  std::array<char, 64> buffer{};
  const ssize_t size = pread(schedule_.number(), buffer.data(), buffer.size(), 0);
  std::string_view text(buffer.data(), std::max<ssize_t>(size, 0));
  text.remove_prefix(text.find(' ') + 1);
  int64_t queued_ns = 0;
  std::from_chars(text.begin(), text.end(), queued_ns);
  return {.running = absl::ToChronoMicroseconds(absl::DurationFromTimespec(running)),
          .queued = Duration(queued_ns / 1000),
          .waits = usage.ru_nvcsw,
          .faults = usage.ru_minflt + usage.ru_majflt};
}

}  // namespace varve
