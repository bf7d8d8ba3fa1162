#include "log/runoff.h"

#include "base/async.h"
#include "base/envelope.h"
#include "base/hooks.h"

namespace varve {
namespace {

// Rounds are few, so a step is not left to a later call for a failure that may pass at once.
constexpr int kTries = 8;

std::string EntrantName(const Round& round) { return LatchName(round.turnstile) + ".entrant"; }
std::string PledgedName(const Round& round) { return LatchName(round.pledge) + ".start"; }

template <typename T, typename Request>
Task<Result<T>> Insist(Request request) {
  Backoff backoff(1ms, 50ms);
  for (int tries = 1;; ++tries) {
    Result<T> result = co_await request();
    if (!result.Is(ErrorCode::kUnavailable) || tries == kTries) co_return result;
    co_await backoff.Wait();
  }
}

}  // namespace

Task<Result<uint64_t>> Runoff::Read(const std::string& name) {
  return Insist<uint64_t>([this, name] { return ReadLatch(store_, cluster_, name); });
}

Task<Result<Copies>> Runoff::Raise(Latch latch) {
  return Insist<Copies>(
      [this, latch] { return WriteLatch(store_, cluster_, LatchName(latch), 1); });
}

Task<Status> Runoff::Enter() {
  while (stage_ == Stage::kOutside) {
    if (round_ == rounds_.size()) co_return co_await TakeLastPledge();
    const Round& round = rounds_[round_];
    CO_ASSIGN_OR_RETURN(const bool used, co_await IsUsed(round));
    if (used) {
      ++round_;
      continue;
    }
    // A winner that could not read it would hold the round until a rival took the next.
    CO_RETURN_IF_ERROR(co_await ReadEarlierPledge());
    name_ = Executor::Current().Random();
    CO_ASSIGN_OR_RETURN(const Copies copies,
                        co_await WriteLatch(store_, cluster_, EntrantName(round), name_));
    // A second copy could replace the name of a rival that had already read its own back.
    if (copies != Copies::kOne) continue;
    CO_ASSIGN_OR_RETURN(const uint64_t raised, co_await Read(LatchName(round.turnstile)));
    if (raised == 0) stage_ = Stage::kEntered;
  }
  co_return kOk;
}

// No round can overrule the last.
Task<Status> Runoff::TakeLastPledge() {
  const Result<Record> start = co_await ReadPledged(rounds_.back());
  if (start.Is(ErrorCode::kNotFound)) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "{} elections in a row were cut short, so no node can prove that none was "
                        "won. See `varve takeover --store-is-whole`",
                        rounds_.size());
  }
  CO_ASSIGN_OR_RETURN(pledged_, start);
  stage_ = Stage::kChosen;
  co_return kOk;
}

// A write that was cut short can leave a turnstile unreadable for good. One that is only out of
// sight must not be passed over, or a missing drive would use up all the rounds.
Task<Result<bool>> Runoff::IsUsed(Round round) {
  const Result<uint64_t> raised = co_await Read(LatchName(round.turnstile));
  if (raised.ok()) co_return *raised != 0;
  CO_ASSIGN_OR_RETURN(const bool entered, co_await store_.Exists(EntrantName(round), Lane::kLog));
  if (!entered) co_return raised.error();
  co_return true;
}

Task<Result<Record>> Runoff::ReadPledged(Round round) {
  const std::string name = PledgedName(round);
  const auto get = [this, name] { return store_.Get(name, {.lane = Lane::kLog}); };
  CO_ASSIGN_OR_RETURN(const Bytes object, co_await Insist<Bytes>(get));
  co_return Unseal<Record>(cluster_, name, object);
}

Task<Result<std::optional<Record>>> Runoff::ReadEarlierPledge() {
  for (size_t earlier = round_; earlier-- > 0;) {
    const Round& round = rounds_[earlier];
    const Result<uint64_t> raised = co_await Read(LatchName(round.pledge));
    if (raised.ok() && *raised == 0) continue;
    const Result<Record> start = co_await ReadPledged(round);
    if (start.Is(ErrorCode::kNotFound)) {
      if (PLANTED_BUG("missing_pledge_taken_for_none")) continue;
      co_return NotGiven(PledgedName(round));
    }
    CO_RETURN_IF_ERROR(start);
    co_return *start;
  }
  co_return std::nullopt;
}

Task<Result<std::optional<Record>>> Runoff::Choose(Record own) {
  CO_RETURN_IF_ERROR(co_await Enter());
  if (stage_ == Stage::kEntered) CO_RETURN_IF_ERROR(co_await Win(std::move(own)));
  if (stage_ == Stage::kWon) {
    // The start goes first, so that it can be found if the write of the pledge is cut short.
    const std::string name = PledgedName(rounds_[round_]);
    const auto write = [&] { return store_.Overwrite(name, Seal(cluster_, name, pledged_)); };
    CO_RETURN_IF_ERROR(co_await Insist<Copies>(write));
    stage_ = Stage::kWritten;
  }
  if (stage_ == Stage::kWritten) CO_RETURN_IF_ERROR(co_await Pledge());
  if (stage_ == Stage::kChosen) co_return pledged_;
  ++round_;
  co_return std::nullopt;
}

// Every earlier turnstile is raised too, since one that only seemed to be could still let the round
// before it choose.
Task<Status> Runoff::Win(Record own) {
  for (; raised_ <= round_; ++raised_)
    CO_RETURN_IF_ERROR(co_await Raise(rounds_[raised_].turnstile));
  CO_ASSIGN_OR_RETURN(const uint64_t entrant, co_await Read(EntrantName(rounds_[round_])));
  if (entrant != name_) {
    stage_ = Stage::kOutside;
    co_return kOk;
  }
  CO_ASSIGN_OR_RETURN(const std::optional<Record> earlier, co_await ReadEarlierPledge());
  pledged_ = earlier.value_or(std::move(own));
  stage_ = Stage::kWon;
  co_return kOk;
}

Task<Status> Runoff::Pledge() {
  CO_RETURN_IF_ERROR(co_await Raise(rounds_[round_].pledge));
  uint64_t cut_in = 0;
  if (round_ + 1 < rounds_.size()) {
    CO_ASSIGN_OR_RETURN(cut_in, co_await Read(LatchName(rounds_[round_ + 1].turnstile)));
  }
  stage_ = cut_in == 0 ? Stage::kChosen : Stage::kOutside;
  co_return kOk;
}

}  // namespace varve
