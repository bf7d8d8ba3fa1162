#include "generator/worker.h"

#include <ctime>

namespace varve::peers {
namespace {

constexpr Duration kPatience = 120s;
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

Worker::Outcome Worker::Run(Duration length) {
  const Clock::time_point start = Clock::now();
  const double cpu_before = ThreadCpuSeconds();
  asked_ = {};
  for (Dispatch(); busy_ > 0;) {
    const auto events = poller_.Wait(kPatience);
    if (events.empty()) Quit("the server has stopped answering");
    const bool in_time = Clock::now() < start + length;
    for (const epoll_event& event : events) {
      Caller& caller = *static_cast<Caller*>(event.data.ptr);
      const bool was_busy = caller.busy();
      caller.Receive();
      if (!was_busy || caller.busy()) continue;
      --busy_;
      idle_[caller.crew().duty.writes()].push_back(&caller);
      if (in_time) Dispatch();
    }
  }
  return {std::exchange(tally_, {}), std::chrono::duration<double>(Clock::now() - start).count(),
          ThreadCpuSeconds() - cpu_before};
}

}  // namespace varve::peers
