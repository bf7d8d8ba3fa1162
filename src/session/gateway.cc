#include "session/gateway.h"

#include "base/sole_owner.h"
#include "cluster/context/context.h"
#include "session/read_pipeline.h"

namespace varve {
namespace {

constexpr Duration kRevisitInterval = 50ms;

}  // namespace

// Ids need not be unique: two sessions with the same id would only wait for each other's lookups.
Gateway::Gateway(Node& node, Executor& scans)
    : node_(node), scans_(scans), next_session_id_(Executor::Current().Random() >> 32) {}

Gateway::~Gateway() = default;

ViewPtr Gateway::TakeView() {
  const ViewCell& views = shared().views;
  const uint64_t version = views.version();
  if (!turn_view_ || !*turn_view_ || version != turn_version_) {
    turn_version_ = version;
    if (!IsSoleOwner(turn_view_)) turn_view_ = std::make_shared<ViewPtr>();
    *turn_view_ = views.Load();
    EndTurnSoon();
  }
  return {turn_view_, turn_view_->get()};
}

void Gateway::Visit(Customer& customer) {
  if (customer.in_turn_) {
    customer.due_ = true;
    return;
  }
  if (std::exchange(customer.due_, true) && customer.is_linked()) return;
  customer.unlink();
  due_.push_back(customer);
  EndTurnSoon();
}

void Gateway::VisitNow(Customer& customer) {
  INVARIANT(!visiting_, "the first part of a visit adds no read");
  Customers one;
  customer.unlink();
  one.push_back(customer);
  VisitAll(one);
}

void Gateway::Watch(Customer& customer, bool wants_view) {
  if (customer.is_linked()) return;
  if (wants_view && customer.seen_ != turn_version_) return Visit(customer);
  (wants_view ? awaiting_view_ : awaiting_time_).push_back(customer);
  if (!watching_time_) tasks_.Spawn(WatchTime());
  if (wants_view && !watching_view_) tasks_.Spawn(WatchView(turn_version_));
}

void Gateway::RequestProof(Instant arrived) {
  proof_after_ = std::max(proof_after_, arrived);
  EndTurnSoon();
}

void Gateway::Submit(Submission submission) {
  outbox_.push_back(std::move(submission));
  EndTurnSoon();
}

void Gateway::EndTurnSoon() {
  if (std::exchange(turn_ending_, true)) return;
  Executor::Current().Post([self = std::weak_ptr(self_)] {
    if (const auto gateway = self.lock()) (*gateway)->EndTurn();
  });
}

void Gateway::VisitIfMany() {
  if (due_reads_ >= Search::kGroupSize) VisitDue();
}

void Gateway::VisitDue() {
  due_reads_ = 0;
  Customers due;
  due.swap(due_);
  if (!due.empty()) VisitAll(due);
}

void Gateway::EndTurn() {
  VisitDue();
  turn_ending_ = false;
  if (!due_.empty()) EndTurnSoon();
  IsSoleOwner(turn_view_) ? turn_view_->reset() : turn_view_.reset();
  if (proof_after_ != kLongAgo) {
    shared().proof_demand.Request(std::exchange(proof_after_, kLongAgo));
  }
  if (!outbox_.empty()) {
    shared().environment.protocol->Post(
        [&node = node_, submissions = std::exchange(outbox_, {})]() mutable {
          node.Submit(std::move(submissions));
        });
  }
}

void Gateway::VisitAll(Customers& customers) {
  {
    const ViewPtr view = TakeView();
    const uint64_t seen = turn_version_;
    const Instant now = Now();
    SearchGroup group;
    visiting_ = true;
    for (Customer& customer : customers) {
      customer.due_ = false;
      customer.in_turn_ = true;
      customer.seen_ = seen;
      customer.OnTurn(group, view, now);
    }
    group.Run();
    visiting_ = false;
  }
  while (!customers.empty()) {
    Customer& customer = customers.front();
    customers.pop_front();
    customer.in_turn_ = false;
    if (customer.due_) Visit(customer);
    customer.OnSearched();
  }
}

void Gateway::MakeDue(Customers& customers) {
  while (!customers.empty()) Visit(customers.front());
}

Task<> Gateway::WatchView(uint64_t seen) {
  watching_view_ = true;
  co_await shared().views.Changed(seen);
  watching_view_ = false;
  MakeDue(awaiting_view_);
}

Task<> Gateway::WatchTime() {
  for (watching_time_ = true; watching_time_;) {
    co_await Sleep(kRevisitInterval);
    watching_time_ = !awaiting_view_.empty() || !awaiting_time_.empty();
    MakeDue(awaiting_view_);
    MakeDue(awaiting_time_);
  }
}

}  // namespace varve
