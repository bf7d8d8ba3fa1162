#include "cluster/deputies/deputy.h"

#include <list>
#include <memory>

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/hooks.h"
#include "cluster/deputies/ages.h"
#include "cluster/deputies/own_seat.h"

namespace varve {
namespace {

constexpr Duration kDiskPatience = 1s;
// Even a narrow link carries this within a candidate's patience.
constexpr size_t kTailPageBytes = 256 * kKiB;
constexpr Duration kLedgerInterval = 1s;
// A leader asks several times a second, and a machine that dies closes no link.
constexpr Duration kLongestIdle = 1min;
constexpr Duration kWarningInterval = 10min;

class Deputy {
 public:
  explicit Deputy(NodeShared& node);
  ~Deputy();

 private:
  struct Caller {
    std::unique_ptr<Link> link;
    Instant heard_at;
    bool waiting = false;  // For an answer that needs the disk or the store.
    TaskScope tasks;
  };

  void Accept(std::unique_ptr<Link> link);
  // False if no sound node would have sent it.
  bool Take(Caller& caller, const Bytes& message);
  Task<> AnswerSlowly(Caller& caller, ToDeputy request);
  Task<> AnswerOnceSynced(Caller& caller, HoldEntries hold);
  Task<bool> TakeOffice();
  void Answer(Caller& caller, DeputyAnswer answer) const;

  NodeShared& node_;
  const Instant began_ = Now();
  OwnSeat seat_{node_};
  std::list<Caller> callers_;
  Instant warned_at_ = kLongAgo;
  TaskScope in_ledger_;
};

Deputy::Deputy(NodeShared& node) : node_(node) {
  node_.environment.transport->OnAccept(
      PeerService::kDeputy, [this](std::unique_ptr<Link> link) { Accept(std::move(link)); });
}

Deputy::~Deputy() { node_.environment.transport->OnAccept(PeerService::kDeputy, nullptr); }

void Deputy::Accept(std::unique_ptr<Link> link) {
  callers_.remove_if([](const Caller& old) { return Now() > old.heard_at + kLongestIdle; });
  const auto caller = callers_.emplace(callers_.end());
  caller->link = std::move(link);
  caller->heard_at = Now();
  const auto drop = [this, caller] { callers_.erase(caller); };
  caller->link->Start({.on_message =
                           [this, caller, drop](const Bytes& message) {
                             if (!Take(*caller, message)) drop();
                           },
                       .on_close = drop});
}

bool Deputy::Take(Caller& caller, const Bytes& message) {
  Result<ToDeputy> request = Decode<ToDeputy>(message);
  if (!request.ok() || caller.waiting) return false;
  caller.heard_at = Now();
  if (const auto* ask = std::get_if<AskToVouch>(&*request)) {
    Answer(caller,
           {.yes = node_.oath.Vouches(ask->panel) || PLANTED_BUG("dismissed_deputy_vouches")});
  } else if (auto* hold = std::get_if<HoldEntries>(&*request)) {
    caller.tasks.Spawn(AnswerOnceSynced(caller, std::move(*hold)));
  } else {
    caller.waiting = true;
    caller.tasks.Spawn(AnswerSlowly(caller, *std::move(request)));
  }
  return true;
}

Task<> Deputy::AnswerSlowly(Caller& caller, ToDeputy request) {
  DeputyAnswer answer;
  if (const auto* dismiss = std::get_if<DismissPanel>(&request)) {
    if (IsSound(dismiss->panel)) answer = co_await DismissHere(node_, *dismiss, kTailPageBytes);
  } else if (std::holds_alternative<AskForDate>(request)) {
    answer.store_date = co_await ReadStoreDate(*node_.environment.storage.store);
  } else {
    answer.yes = co_await TakeOffice();
  }
  caller.waiting = false;
  Answer(caller, std::move(answer));
}

Task<> Deputy::AnswerOnceSynced(Caller& caller, HoldEntries hold) {
  const bool held = co_await seat_.Hold(hold.panel, hold.confirmed, std::move(hold.entries));
  Answer(caller, {.yes = held, .held = hold.number});
}

Task<bool> Deputy::TakeOffice() {
  const Instant deadline = Now() + kDiskPatience;
  const Status entered = co_await EnterLedger(node_);
  if (entered.ok()) co_await seat_.Enter(deadline);
  if (entered.ok() && in_ledger_.empty()) in_ledger_.Spawn(StayInLedger(node_));
  if (!entered.ok() && Now() >= warned_at_ + kWarningInterval) {
    warned_at_ = Now();
    spdlog::warn("this node cannot be a deputy: {}", entered.error().message);
  }
  co_return entered.ok();
}

void Deputy::Answer(Caller& caller, DeputyAnswer answer) const {
  node_.freezes.CheckHostClock();
  answer.keeps_log = seat_.is_fit();
  answer.process = node_.oath.process();
  answer.age = Elapsed(began_, Now()) + node_.freezes.lost();
  caller.link->Send(Encode(answer));
}

Task<Done> AddTail(SeatLog& log, DismissPanel request, size_t page_bytes, DeputyAnswer& answer) {
  SeatTail tail =
      co_await log.Seal(request.panel, request.tail_after).OrAt(Now() + kDiskPatience, {});
  std::vector<SeatEntry> all = std::exchange(tail.entries, {});
  size_t bytes = 0;
  for (size_t i = request.entries_known; i < all.size() && bytes < page_bytes; ++i) {
    bytes += tail.entries.emplace_back(std::move(all[i])).part.bytes.size();
  }
  answer.tail = std::move(tail);
  answer.tail_entries = all.size();
  co_return {};
}

}  // namespace

Task<Status> EnterLedger(NodeShared& node) {
  Ledger* const ledger = node.environment.ledger;
  if (ledger == nullptr) co_return Error{ErrorCode::kInvalid, "it has no --cache-dir"};
  co_return co_await ledger->Enter(node.oath.process())
      .OrAt(Now() + kDiskPatience, Error{ErrorCode::kUnavailable, "its cache disk is slow"});
}

Task<> StayInLedger(NodeShared& node) {
  for (;; co_await Sleep(kLedgerInterval)) std::ignore = co_await EnterLedger(node);
}

Task<DeputyAnswer> DismissHere(NodeShared& node, DismissPanel request, size_t page_bytes) {
  const Panel& panel = request.panel;
  DeputyAnswer answer{.yes = node.oath.Dismiss(panel)};
  if (SeatLog* const log = node.environment.seat_log; log != nullptr && panel.durable) {
    co_await AddTail(*log, request, page_bytes, answer);
  }
  Ledger* const ledger = node.environment.ledger;
  if (answer.yes || ledger == nullptr) co_return answer;
  const Instant deadline = Now() + kDiskPatience;
  for (const Panel::Seat& seat : panel.seats) {
    const Ended holder = co_await ledger->HasEnded(seat.process).OrAt(deadline, Ended::kUnknown);
    answer.yes |= holder == Ended::kCertainly;
    if (holder == Ended::kProbably) answer.disks_of.push_back(seat.process);
  }
  if (answer.yes) REACHED("deputies.heir_spoke");
  answer.probably = !answer.yes && !answer.disks_of.empty();
  co_return answer;
}

Task<Done> ServeAsDeputy(NodeShared& node) {
  const Deputy deputy(node);
  co_return co_await Promise<Done>().future();
}

}  // namespace varve
