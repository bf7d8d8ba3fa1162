#include "cluster/deputies/deputy_link.h"

#include "base/codec.h"
#include "base/hooks.h"
#include "log/deputation.h"

namespace varve {
namespace {

// After this, the store is asked too. That costs only a request, and it covers a trip between
// zones.
constexpr Duration kLateAfter = 5ms;
constexpr size_t kMostRequests = 1000;
constexpr int kMostSilentTicks = 5;
// To enlist takes a dial and a sync of its disk.
constexpr int kMostTicksToEnlist = 30;
// A look at the store brings its date, which shows all but 2.5 s of a freeze. With this much more
// that is less than kDeadlineSlack.
constexpr Duration kMostUnseenFreeze = 400ms;

}  // namespace

DeputyLink::DeputyLink(Transport& transport, Member member, std::function<void()> on_change)
    : transport_(transport), member_(std::move(member)), on_change_(std::move(on_change)) {
  Dial();
  link_->Send(Encode(ToDeputy(Enlist{})));
}

DeputyLink::~DeputyLink() { DropHolds(); }

void DeputyLink::Dial() {
  link_ = transport_.Dial(member_.peer_address, PeerService::kDeputy);
  link_->Start({.on_message = [this](const Bytes& message) { OnMessage(message); },
                .on_close = [this] { Break(); }});
}

Future<std::optional<bool>> DeputyLink::Ask(PanelId panel) {
  link_->Send(Encode(ToDeputy(AskToVouch{panel})));
  return requests_.emplace_back(Request{Now()}).answer.future();
}

Future<std::optional<bool>> DeputyLink::Hold(uint64_t number, const Bytes& message) {
  link_->Send(message);
  link_->Flush();
  return holds_.emplace(number, Request{Now()}).first->second.answer.future();
}

void DeputyLink::BeforeLook() {
  before_look_ = heard_;
  heard_since_look_ = false;
}

void DeputyLink::Tick() {
  if (seat_ && !link_) Dial();
  if (!seat_ || !requests_.empty()) ++silent_ticks_;
  late_ticks_ = late() ? late_ticks_ + 1 : std::max(late_ticks_ - 1, 0);
}

bool DeputyLink::gone() const {
  return has_broken_ || silent_ticks_ > (seat_ ? kMostSilentTicks : kMostTicksToEnlist);
}

bool DeputyLink::takes_requests() const { return link_ && requests_.size() < kMostRequests; }

bool DeputyLink::slow() const { return late_ticks_ > kMostSilentTicks; }

Instant DeputyLink::late_at() const {
  return (requests_.empty() ? Now() : requests_.front().sent_at) + kLateAfter;
}

void DeputyLink::OnMessage(const Bytes& message) {
  const Result<DeputyAnswer> answer = Decode<DeputyAnswer>(message);
  if (!answer.ok()) return Break();
  const bool asked = answer->held ? holds_.contains(*answer->held) : !requests_.empty();
  if (seat_ ? !asked || answer->process != seat_->process : !answer->yes) return Break();
  keeps_log_ = answer->keeps_log;
  silent_ticks_ = 0;
  const Duration lead = answer->age - Elapsed({}, Now());
  heard_ = {Now(), answer->age,
            std::exchange(heard_since_look_, true) ? std::max(lead, heard_.lead) : lead};
  if (!seat_) {
    // No record names it yet, so its panel sits only once a later look finds the gate open (D1).
    gate_open_ = before_look_ = heard_;
    seat_ = {answer->process, member_.name, member_.peer_address};
    return on_change_();
  }
  if (answer->held) return Settle(holds_.extract(*answer->held).mapped(), *answer);
  late_ = Now() >= late_at();
  Settle(requests_.front(), *answer);
  requests_.pop_front();
}

void DeputyLink::Settle(const Request& request, const DeputyAnswer& answer) const {
  const Duration most_lead = answer.age - Elapsed({}, request.sent_at);
  const bool was_frozen =
      most_lead - gate_open_.lead > kMostUnseenFreeze && !PLANTED_BUG("deputys_clock_ignored");
  const bool lapsed = was_frozen || heard_.here >= gate_open_.here + kLongestVouching ||
                      heard_.there - gate_open_.there >= kLongestVouching;
  request.answer.Set(lapsed && answer.yes ? std::nullopt : std::optional(answer.yes));
}

void DeputyLink::Break() {
  link_.reset();
  has_broken_ = true;
  for (const Request& request : std::exchange(requests_, {})) request.answer.Set(std::nullopt);
  DropHolds();
  on_change_();
}

void DeputyLink::DropHolds() {
  for (const auto& [number, hold] : std::exchange(holds_, {})) hold.answer.Set(std::nullopt);
}

}  // namespace varve
