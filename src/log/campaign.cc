#include "log/campaign.h"

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/counter.h"
#include "base/envelope.h"
#include "base/hooks.h"
#include "log/epochs.h"
#include "store/create.h"
#include "store/find.h"

namespace varve {
namespace {

Counter campaigns("campaigns", "Epochs that this node has tried to claim");

Bytes ClaimBytes(ClusterId cluster, Epoch epoch) {
  return Seal(cluster, ClaimName(cluster, epoch.number), epoch.nonce);
}

Error Unreadable(LogPosition end) {
  return MakeError(ErrorCode::kUnavailable,
                   "the store shows that the log goes on at {}, but will not give what is there. "
                   "Check its drives",
                   RecordName(end));
}

}  // namespace

Campaign::Campaign(Store& store, ClusterId cluster, Roots& roots, Tailer& tailer, std::string name,
                   std::string peer_address, Dismiss dismiss)
    : store_(store),
      cluster_(cluster),
      roots_(roots),
      tailer_(tailer),
      name_(std::move(name)),
      peer_address_(std::move(peer_address)),
      dismiss_(std::move(dismiss)),
      epoch_{tailer.tail().last_claim + 1, Executor::Current().Random()} {}

Task<Result<Campaign::Outcome>> Campaign::Run() {
  const Epoch newest = tailer_.next().epoch;
  if (tailer_.tail().last_claim > epoch_.number ||
      (newest.number >= epoch_.number && newest != epoch_)) {
    co_return Outcome::kLost;
  }
  if (stage_ == Stage::kNew) CO_RETURN_IF_ERROR(co_await Claim());
  if (stage_ == Stage::kClaimSent) CO_RETURN_IF_ERROR(co_await CheckClaim());
  if (stage_ != Stage::kLost && !end_) CO_RETURN_IF_ERROR(co_await Seal());
  if (stage_ == Stage::kLost) co_return Outcome::kLost;
  if (stage_ == Stage::kOverwritten) co_return Outcome::kOverwritten;
  if (!end_) co_return Outcome::kReadOn;
  co_return co_await Begin(*end_);
}

Task<Status> Campaign::Claim() {
  // A campaign that has deposed nobody yet is given up at any sign of life, or any failure.
  stage_ = Stage::kLost;
  const LogPosition end = tailer_.next();
  const auto claim_exists = store_.Exists(ClaimName(cluster_, epoch_.number), Lane::kLog);
  if (!PLANTED_BUG("lost_record_taken_for_tail")) CO_RETURN_IF_ERROR(co_await tailer_.LookBeyond());
  PAUSE_POINT("election.before_claim");
  CO_ASSIGN_OR_RETURN(const bool taken, co_await claim_exists);
  if (taken || tailer_.next() != end || tailer_.has_gap()) co_return kOk;

  // A second copy could replace the claim of a rival that had already read its own back (L8).
  stage_ = Stage::kClaimSent;
  campaigns.Add();
  const Instant began = Now();
  const std::string name = ClaimName(cluster_, epoch_.number);
  const Bytes claim = ClaimBytes(cluster_, epoch_);
  const Status created =
      co_await (PLANTED_BUG("claim_resent") ? store_.Create(name, claim, Lane::kLog)
                                            : store_.CreateOnce(name, claim));
  if (created.Is(ErrorCode::kExists)) {
    REACHED("election.number_taken");
    stage_ = Stage::kLost;
    co_return kOk;
  }
  if (created.Is(ErrorCode::kFull)) stage_ = Stage::kLost;
  CO_RETURN_IF_ERROR(created);
  spdlog::info("this node has claimed epoch {}", epoch_.number);
  pace_.Note(began);
  stage_ = Stage::kClaimed;
  PAUSE_POINT("election.claimed");
  co_return kOk;
}

Task<Status> Campaign::CheckClaim() {
  const Result<Bytes> claim = co_await FindObject(store_, ClaimName(cluster_, epoch_.number));
  if (!claim.Is(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(claim);
  if (!claim.ok() || *claim != ClaimBytes(cluster_, epoch_)) {
    stage_ = claim.ok() && stage_ == Stage::kPastDoor ? Stage::kOverwritten : Stage::kLost;
  } else if (stage_ == Stage::kClaimSent) {
    stage_ = Stage::kClaimed;
  }
  co_return kOk;
}

// MinIO shows an object before it has synced it, but has synced all once it answers any create. So
// whatever is found both before the door is written and after it is durable.
Task<Status> Campaign::Seal() {
  const LogPosition end = tailer_.next();
  // Until then, its leader can confirm records beyond any end that is found (D3).
  if (const std::optional<Panel> panel = tailer_.last_panel();
      panel && !PLANTED_BUG("earlier_panel_dismissed")) {
    if (!co_await dismiss_(*panel)) co_return kOk;
  }
  const std::string door = DoorName(cluster_, epoch_.number);
  const Future<Result<bool>> door_exists = store_.Exists(door, Lane::kLog);
  CO_ASSIGN_OR_RETURN(const std::vector<Bytes> skipped, co_await ReadSkippedClaims(end));
  CO_ASSIGN_OR_RETURN(const bool ends, co_await EndsAt(end));
  if (stage_ == Stage::kClaimed) {
    CO_ASSIGN_OR_RETURN(const bool shut, co_await door_exists);
    stage_ = shut && !PLANTED_BUG("door_ignored") ? Stage::kLost : Stage::kPastDoor;
    if (stage_ == Stage::kLost) co_return kOk;
  }
  if (!ends && !PLANTED_BUG("sealed_before_claim")) {
    REACHED("election.log_went_on");
    if (std::exchange(disputed_, end) == end) co_return Unreadable(end);
    co_return kOk;
  }

  TaskScope scope;
  const Future<Result<Root>> newest = Start(scope, roots_.Newest());
  PAUSE_POINT("election.before_door");
  if (const Status written = co_await Create(door, DoorBytes()); !written.Is(ErrorCode::kExists)) {
    CO_RETURN_IF_ERROR(written);
  }
  const auto skipped_again = Start(scope, ReadSkippedClaims(end));
  const Future<Status> records = Start(scope, tailer_.ForgetVanished());
  if (!PLANTED_BUG("claim_not_read_back")) CO_RETURN_IF_ERROR(co_await CheckClaim());
  CO_ASSIGN_OR_RETURN(const std::vector<Bytes> still_skipped, co_await skipped_again);
  CO_RETURN_IF_ERROR(co_await records);
  CO_ASSIGN_OR_RETURN(const Root root, co_await newest);
  // A collected slot looks absent too (L5).
  const bool passed = root.confirmed >= end.slot && !PLANTED_BUG("collected_slot_taken_for_tail");
  if (stage_ != Stage::kPastDoor || passed || still_skipped != skipped || tailer_.next() != end) {
    co_return kOk;
  }
  end_ = end;
  lease_over_at_ = tailer_.tail().lease.over_at();
  co_return kOk;
}

// The first of them is what closed the last leader's gate. They may never have been synced.
Task<Result<std::vector<Bytes>>> Campaign::ReadSkippedClaims(LogPosition end) {
  TaskScope scope;
  std::vector<Future<Result<Bytes>>> reads;
  for (int64_t number = end.epoch.number + 1; number < epoch_.number; ++number) {
    REACHED("election.number_skipped");
    if (PLANTED_BUG("skipped_claim_not_synced")) continue;
    reads.push_back(Start(scope, FindObject(store_, ClaimName(cluster_, number))));
  }
  std::vector<Bytes> claims;
  for (const auto& read : reads) {
    const Result<Bytes> claim = co_await read;
    if (claim.Is(ErrorCode::kNotFound)) stage_ = Stage::kLost;
    CO_ASSIGN_OR_RETURN(claims.emplace_back(), claim);
  }
  co_return claims;
}

// The tailer's gets are not enough: they may date from before the claim, and a store with a failing
// drive can answer a get with "not found".
Task<Result<bool>> Campaign::EndsAt(LogPosition end) {
  if (PLANTED_BUG("absence_taken_from_get"))
    co_return !(co_await store_.Get(RecordName(end), {})).ok();
  std::vector<Future<Result<bool>>> looks;
  looks.push_back(store_.Exists(RecordName(end), Lane::kLog));
  for (int64_t number = end.epoch.number + 1; number < epoch_.number; ++number) {
    looks.push_back(store_.Exists(StartName(cluster_, number), Lane::kLog));
  }
  for (const auto& look : looks) {
    CO_ASSIGN_OR_RETURN(const bool exists, co_await look);
    if (exists) co_return false;
  }
  co_return true;
}

Task<Result<Campaign::Outcome>> Campaign::Begin(LogPosition end) {
  const Record start{.position = {epoch_, end.slot},
                     .body = EpochStart{{epoch_, name_, peer_address_}, end.epoch}};
  if (!started_) {
    if (Now() < lease_over_at_) {
      REACHED("election.waited_for_lease");
      co_await SleepUntil(lease_over_at_);
    }
    PAUSE_POINT("election.before_start");
    CO_RETURN_IF_ERROR(co_await Create(NameOf(cluster_, start), SealRecord(cluster_, start)));
    started_ = true;
    PAUSE_POINT("election.started");
  }
  if (!PLANTED_BUG("start_confirmed_behind_gate")) {
    const Status open = co_await LookAtGate(store_, cluster_, epoch_);
    if (open.Is(ErrorCode::kExists)) co_return Outcome::kLost;
    CO_RETURN_IF_ERROR(open);
  }
  co_return tailer_.ConfirmOwn(start) ? Outcome::kWon : Outcome::kReadOn;
}

Task<Status> Campaign::Create(std::string name, Bytes bytes) {
  const Instant began = Now();
  CO_RETURN_IF_ERROR(
      co_await CreateExactly(store_, std::move(name), std::move(bytes), Lane::kLog, 0s));
  pace_.Note(began);
  co_return kOk;
}

Task<Status> LeaveVacant(Store& store, ClusterId cluster, LogPosition position) {
  return CreateExactly(store, RecordName(position), SealRecord(cluster, VacancyRecord(position)),
                       Lane::kLog, 0s);
}

}  // namespace varve
