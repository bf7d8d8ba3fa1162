#include "generator/worker.h"

#include <ctime>

namespace varve::peers {
namespace {

constexpr Duration kPatience = 60s;
constexpr Duration kStrandedAfter = 1s;
// How many writes a thread may be ahead or behind, so that one slow sync does not stall its reads.
constexpr double kSlackWrites = 50;

double ThreadCpuSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + (time.tv_nsec / 1e9);
}

}  // namespace

void Worker::Connect(MakeDriver make_driver, uint16_t port, Crew& crew, Ledger& ledger,
                     uint64_t seed) {
  Caller& caller = callers_.emplace_back(make_driver, port, crew, ledger, tally_, seed);
  poller_.Watch(caller.socket(), &caller);
  idle_[crew.duty.writes()].push_back(&caller);
}

bool Worker::InTurn(bool writes) const {
  if (write_share_ == 0) return true;
  const double writes_owed = (write_share_ * (asked_[0] + asked_[1])) - asked_[1];
  return writes ? writes_owed > 0 : writes_owed < kSlackWrites;
}

void Worker::Dispatch() {
  for (const bool writes : {true, false}) {
    while (!idle_[writes].empty() && InTurn(writes)) {
      Caller& caller = *idle_[writes].front();
      idle_[writes].pop_front();
      busy_ += caller.Ask();
      asked_[writes] += caller.crew().depth;
    }
  }
}

bool Worker::Poll(Clock::time_point stop_asking) {
  const auto events = poller_.Wait(may_strand_ ? kStrandedAfter : kPatience);
  if (events.empty() && !may_strand_) Quit("the server has stopped answering");
  const bool in_time = Clock::now() < stop_asking;
  for (const epoll_event& event : events) {
    Caller& caller = *static_cast<Caller*>(event.data.ptr);
    const bool was_busy = caller.busy();
    caller.Receive();
    if (!was_busy || caller.busy()) continue;
    --busy_;
    idle_[caller.crew().duty.writes()].push_back(&caller);
    if (in_time) Dispatch();
  }
  return !events.empty();
}

Worker::Outcome Worker::Run(Duration length) {
  const Clock::time_point start = Clock::now();
  const Clock::time_point end = start + length;
  const double cpu_before = ThreadCpuSeconds();
  const bool scans = !callers_.empty() && callers_.front().crew().duty.scans();
  asked_ = {};
  Dispatch();
  while (busy_ > 0 && (scans || Clock::now() < end)) Poll(end);
  Outcome outcome{.reads = tally_.reads, .writes = tally_.writes};
  outcome.seconds = std::chrono::duration<double>((scans ? Clock::now() : end) - start).count();
  outcome.cpu_seconds = ThreadCpuSeconds() - cpu_before;
  while (busy_ > 0 && Poll(end)) {
  }
  outcome.stranded = busy_;
  outcome.tally = std::exchange(tally_, {});
  return outcome;
}

}  // namespace varve::peers
