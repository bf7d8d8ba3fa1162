#include "migration/migrate.h"

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "log/lease.h"
#include "migration/close.h"

namespace varve::format2 {
namespace {

constexpr Duration kReportInterval = 5s;

using Outcome = std::optional<std::vector<varve::Record>>;

// Keeps what it has read, and how long it has waited, from one try to the next.
class Migration {
 public:
  Migration(Store& store, ClusterId cluster, Roots& roots, LogPosition first, CheckEnd check_end)
      : store_(store),
        cluster_(cluster),
        roots_(roots),
        first_(first),
        check_end_(std::move(check_end)) {}

  // Fails with kExists if the log has moved.
  Task<Result<Outcome>> Try() {
    if (!log_) {
      CO_ASSIGN_OR_RETURN(const Root root, co_await roots_.Newest());
      log_.emplace(store_, cluster_, first_, root.confirmed);
    }
    for (bool closed = false;;) {
      const Result<OldLog::End> end = co_await log_->ReadToEnd();
      CO_ASSIGN_OR_RETURN(const Root newest, co_await roots_.Newest());
      if (newest.cut_slot >= first_.slot) co_return std::nullopt;
      CO_RETURN_IF_ERROR(end);
      if (*end == OldLog::End::kClosed) break;
      CO_RETURN_IF_ERROR(check_end_(*log_));
      CO_RETURN_IF_ERROR(NoteEnd());
      if (*end == OldLog::End::kFenced && closed) break;
      // Whoever wrote the fence has waited.
      if (*end == OldLog::End::kOpen && Now() < lease_over_at_) {
        co_await SleepUntil(lease_over_at_);
        continue;
      }
      CO_RETURN_IF_ERROR(co_await Close(store_, cluster_, *log_));
      closed = true;
    }
    const LogPosition end = log_->next();
    CO_ASSIGN_OR_RETURN(std::vector<varve::Record> records, std::move(*log_).Upgraded());
    records.push_back(StartOf(ClosingFence(cluster_, end).record));
    records.push_back(Stopper(end));
    co_return records;
  }

 private:
  Status NoteEnd() {
    const std::optional<LogPosition> before = std::exchange(end_, log_->next());
    if (before == end_) return kOk;
    const auto& last = log_->unconfirmed();
    const Duration lease = last.empty() ? 0s : last.back().record.lease;
    lease_over_at_ = Now() + lease + lease / kDriftDivisor;
    if (!before) return kOk;
    return MakeError(ErrorCode::kExists, "the log has grown to {}", RecordName(*end_));
  }

  Store& store_;
  const ClusterId cluster_;
  Roots& roots_;
  const LogPosition first_;
  const CheckEnd check_end_;
  std::optional<OldLog> log_;
  std::optional<LogPosition> end_;
  Instant lease_over_at_;
};

void Report(const Error& error) {
  if (error.code == ErrorCode::kExists) {
    spdlog::warn(
        "a node of an earlier release is still writing to the store. Stop all such nodes: this one "
        "waits for that, and then upgrades the store");
  } else {
    spdlog::warn("cannot upgrade the store yet, and will try again: {}", error);
  }
}

}  // namespace

Task<Result<Outcome>> Migrate(Store& store, ClusterId cluster, Roots& roots, LogPosition first,
                              std::function<Task<>()> make_room, CheckEnd check_end) {
  Migration migration(store, cluster, roots, first, std::move(check_end));
  Instant report_at = kLongAgo;
  for (Backoff backoff(10ms, 500ms);; co_await backoff.Wait()) {
    Result<Outcome> outcome = co_await migration.Try();
    if (outcome.ok() || outcome.Is(ErrorCode::kCorrupt) || outcome.Is(ErrorCode::kInvalid))
      co_return outcome;
    if (outcome.Is(ErrorCode::kFull)) co_await make_room();
    if (Now() < report_at) continue;
    report_at = Now() + kReportInterval;
    Report(outcome.error());
  }
}

}  // namespace varve::format2
