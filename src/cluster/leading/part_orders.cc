#include "cluster/leading/part_orders.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/hooks.h"
#include "compaction/part_messages.h"

namespace varve {
namespace {

constexpr Duration kTick = 250ms;
constexpr Duration kLongestSilence = 2s;
// An owner has this long, and then must have kept to half of its rate, or of kFairBytesPerSecond.
constexpr Duration kHeadStart = 3s;
constexpr double kFairBytesPerSecond = 32 * kMiB;
constexpr double kMostBytesPerSecond = 1024.0 * kGiB;
constexpr Duration kLookPatience = 5s;
constexpr Duration kPassedOverFor = 30s;

}  // namespace

Job::Delegate PartOrders::delegate() const {
  return [protocol = node_.environment.protocol, weak = std::weak_ptr(self_)](
             std::string owner, PartOrder order, std::shared_ptr<const Steering> steering) {
    const Answer answer;
    protocol->Post([weak, answer, owner = std::move(owner), order = std::move(order),
                    steering = std::move(steering)]() mutable {
      const auto self = weak.lock();
      if (!self) return answer.Set(std::nullopt);
      (*self)->tasks_.Spawn((*self)->Place(std::move(owner), std::move(order), steering, answer));
    });
    return answer.future();
  };
}

Task<> PartOrders::Place(std::string owner, PartOrder order,
                         std::shared_ptr<const Steering> steering, Answer answer) {
  const absl::Cleanup or_nothing = [&answer] { answer.Set(std::nullopt); };
  std::erase_if(passed_over_until_, [](const auto& entry) { return entry.second <= Now(); });
  if (owner == node_.self.peer_address || passed_over_until_.contains(owner)) co_return;
  Result<WrittenPart> written = co_await Await(owner, order, *steering);
  if (written.ok()) {
    const Status checked = co_await Within(
        Now() + kLookPatience, CheckWritten(node_.environment.storage, order, *written));
    if (!checked.ok()) written = checked.error();
  }
  if (written.ok()) {
    REACHED("compaction.owner_wrote_part");
    answer.Set(*std::move(written));
  } else if (!steering->cancelled &&
             passed_over_until_.emplace(owner, Now() + kPassedOverFor).second) {
    REACHED("compaction.owner_passed_over");
    spdlog::info("this leader compacts the ranges of {} for a while: {}", owner,
                 written.error().message);
  }
}

Task<Result<WrittenPart>> PartOrders::Await(std::string owner, const PartOrder& order,
                                            const Steering& steering) const {
  std::optional<Result<WrittenPart>> outcome;
  Instant heard_at = Now();
  Signal ended;
  const auto end = [&](Result<WrittenPart> result) {
    if (!outcome) outcome = std::move(result);
    ended.Notify();
  };
  const auto on_message = [&](const Bytes& message) {
    heard_at = Now();
    Result<FromOwner> reply = Decode<FromOwner>(message);
    if (!reply.ok()) return end(reply.error());
    if (std::optional<WrittenPart>& written = reply->written) end(*std::move(written));
  };
  const std::unique_ptr<Link> link = node_.environment.transport->Dial(owner, PeerService::kMerge);
  link->Start({.on_message = on_message,
               .on_close = [&] { end(Error{ErrorCode::kUnavailable, "it closed the link"}); },
               .on_opening = [&] { heard_at = Now(); }});

  const Instant judged_from = Now() + kHeadStart;
  auto left_bytes = static_cast<double>(order.part.bytes());
  for (ToOwner next{order}; !outcome; next = {}) {
    const double rate = std::clamp(steering.bytes_per_second.load(), 1.0, kMostBytesPerSecond);
    next.bytes_per_second = static_cast<uint64_t>(rate);
    link->Send(Encode(next));
    co_await ended.WaitUntil(Now() + kTick);
    if (Now() > judged_from) left_bytes -= std::min(rate, kFairBytesPerSecond) / 2 * (kTick / 1.0s);
    if (steering.cancelled) end(Error{ErrorCode::kUnavailable, "the job was cancelled"});
    if (Now() > heard_at + kLongestSilence) end(Error{ErrorCode::kUnavailable, "it is silent"});
    if (left_bytes < 0 && !PLANTED_BUG("slow_owner_awaited")) {
      end(Error{ErrorCode::kUnavailable, "it is too slow"});
    }
  }
  co_return *std::move(outcome);
}

}  // namespace varve
