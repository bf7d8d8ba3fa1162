#include "session/gateway.h"

#include "cluster/context/context.h"

namespace varve {
namespace {

constexpr Duration kRetestInterval = 50ms;

}  // namespace

// Ids need not be unique: two sessions with the same id would only wait for each other's lookups.
Gateway::Gateway(Node& node) : node_(node), next_session_id_(Executor::Current().Random() >> 32) {
  tasks_.Spawn(WatchViews());
  tasks_.Spawn(WatchTime());
}

Gateway::~Gateway() = default;

ViewPtr Gateway::TakeView() {
  const ViewCell& views = shared().views;
  if (const uint64_t version = views.version(); !turn_view_ || version != turn_version_) {
    turn_version_ = version;
    const auto holder = std::make_shared<const ViewPtr>(views.Load());
    turn_view_ = ViewPtr(holder, holder->get());
    EndTurnSoon();
  }
  return turn_view_;
}

void Gateway::RequestProbe(Instant arrived) {
  probe_after_ = std::max(probe_after_, arrived);
  EndTurnSoon();
}

void Gateway::Submit(Submission submission) {
  outbox_.push_back(std::move(submission));
  EndTurnSoon();
}

void Gateway::EndTurnSoon() {
  if (!std::exchange(turn_ending_, true)) tasks_.Spawn(EndTurn());
}

Task<> Gateway::EndTurn() {
  co_await Yield();
  turn_ending_ = false;
  turn_view_.reset();
  if (probe_after_ != kLongAgo) {
    shared().probe_demand.Request(std::exchange(probe_after_, kLongAgo));
  }
  if (!outbox_.empty()) {
    shared().environment.protocol->Post(
        [&node = node_, submissions = std::exchange(outbox_, {})]() mutable {
          node.Submit(std::move(submissions));
        });
  }
  searches_.Run();
}

bool Gateway::Waiter::await_ready() const {
  const ViewPtr view = gateway_.TakeView();
  return test_(*view, Now());
}

void Gateway::Waiter::await_suspend(std::coroutine_handle<> task) {
  task_ = task;
  if (gateway_.waiters_.empty()) gateway_.waiter_added_.Notify();
  gateway_.waiters_.push_back(*this);
}

// A task that is resumed here may add waiters, and cancel others.
void Gateway::TestWaiters() {
  const ViewPtr view = TakeView();
  const Instant now = Now();
  Waiters done;
  waiters_.remove_and_dispose_if(
      [&](const Waiter& waiter) { return now >= waiter.deadline_ || waiter.test_(*view, now); },
      [&](Waiter* waiter) { done.push_back(*waiter); });
  while (!done.empty()) {
    const std::coroutine_handle<> task = done.front().task_;
    done.pop_front();
    task.resume();
  }
}

Task<> Gateway::WatchViews() {
  for (;;) {
    while (waiters_.empty()) co_await waiter_added_.Wait();
    const uint64_t seen = shared().views.version();
    TestWaiters();
    if (!waiters_.empty()) co_await shared().views.Changed(seen);
  }
}

Task<> Gateway::WatchTime() {
  for (;;) {
    while (waiters_.empty()) co_await waiter_added_.Wait();
    co_await Sleep(kRetestInterval);
    TestWaiters();
  }
}

}  // namespace varve
