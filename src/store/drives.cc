#include "store/drives.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/async.h"

namespace varve {
namespace {

// MinIO keeps a drive's id for a second, and the state that it finds by that for another.
constexpr Duration kReportLag = 2250ms;
// MinIO itself tries a partial write again after this long, which covers any shorter outage.
constexpr Duration kReportInterval = 1s;
// A server of a pool can take 15 s to use a drive that another already reports as back.
constexpr Duration kSecondPassDelay = 20s;
// A drive that is full or read-only misses writes and is reported sound, so the passes never end.
constexpr Duration kNewestInterval = 10s;
constexpr Duration kFullPassInterval = 5min;
// How often to ask a server that lists no drives, and to start over for one that keeps failing.
constexpr Duration kSlowInterval = 60s;
// MinIO drops what its queue of 100,000 heals cannot hold, so older objects are asked for slowly.
constexpr size_t kNewest = 10'000;
constexpr size_t kNewestInALonePass = 50'000;
constexpr Duration kOlderPause = 50ms;

Task<bool> CanHeal(Store& store) {
  const Result<DriveReport> report = co_await store.ReportDrives();
  co_return report.ok() && report->can_heal();
}

// An upload that was cut short can fail every look, so a failure does not hold up the rest.
Task<Status> AskForEach(Store& store, size_t most, size_t at_full_speed = kNewest) {
  CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, co_await store.List("", "", Lane::kBulk));
  std::ranges::sort(objects, std::greater(), &ObjectInfo::modified);
  objects.resize(std::min(most, objects.size()));
  Status asked = kOk;
  for (size_t i = 0, failed = 0; i < objects.size(); ++i) {
    if (i >= at_full_speed) co_await Sleep(kOlderPause);
    const Result<bool> look = co_await store.Exists(objects[i].name, Lane::kBulk);
    if (look.ok()) continue;
    asked = MakeError(look.error().code, "{} of {} looks failed, the last at {}: {}", ++failed,
                      objects.size(), objects[i].name, look.error().message);
    if (!co_await CanHeal(store)) break;
  }
  co_return asked;
}

void WarnIfFailed(const Status& pass) {
  if (pass.ok()) return;
  spdlog::warn("MinIO may not heal all that its drives have missed: {}", pass.error().message);
}

// Takes at most a tenth of the time, however large the store is.
Task<> KeepHealingNewest(Store& store) {
  for (;;) {
    const Instant began = Now();
    std::ignore = co_await AskForEach(store, kNewest);
    co_await Sleep(std::max<Duration>(kNewestInterval, 9 * Elapsed(began, Now())));
  }
}

Task<> KeepHealingAll(Store& store) {
  for (Duration pause = kSecondPassDelay;;) {
    co_await Sleep(pause);
    const Instant began = Now();
    const Status asked = co_await AskForEach(store, SIZE_MAX);
    WarnIfFailed(asked);
    if (asked.ok()) {
      spdlog::info("MinIO has been asked to heal every object, in a pass that began {} s ago",
                   (Elapsed(began, Now()) / 1s) + 1);
    }
    pause = asked.ok() ? kFullPassInterval : std::min(2 * pause, kFullPassInterval);
  }
}

}  // namespace

Task<Status> Store::CheckWhole() {
  DriveWatch watch(*this);
  co_return co_await watch.Check();
}

Task<Status> DriveWatch::Check() {
  CO_ASSIGN_OR_RETURN(const DriveReport report, co_await store_.ReportDrives());
  const DriveReport before = std::exchange(last_, report).value_or(report);
  if (report.away > 0) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "{} of MinIO's drives are away, which can hide what was written last. "
                        "Bring them back, or replace them",
                        report.away);
  }
  if (report.errors == before.errors) co_return kOk;
  co_return Error{ErrorCode::kUnavailable,
                  "a drive of MinIO's is failing, which can hide what was written last"};
}

Task<Status> DriveWatch::AwaitFreshReport() {
  CO_RETURN_IF_ERROR(co_await Check());
  const Instant fresh_at = Now() + kReportLag;
  for (bool fresh = last_->drives <= 1; !fresh;) {
    co_await Sleep(250ms);
    fresh = Now() >= fresh_at;
    CO_RETURN_IF_ERROR(co_await Check());
  }
  co_return kOk;
}

Error UnlessDrivesExplain(Error verdict, const Status& whole) {
  if (whole.ok()) return verdict;
  return MakeError(ErrorCode::kUnavailable, "{}. Or else {}", whole.error().message,
                   verdict.message);
}

Task<> HealAll(Store& store) {
  if (!co_await CanHeal(store)) co_return;
  WarnIfFailed(co_await AskForEach(store, SIZE_MAX, kNewestInALonePass));
}

Task<> HealAfterOutages(Store& store, std::function<bool()> leading) {
  struct Pass {
    Instant began;
    uint64_t errors = 0;
  };
  std::optional<Pass> pass;  // Since the last outage.
  TaskScope healing;
  for (bool lists_drives = false;; co_await Sleep(kReportInterval)) {
    Result<DriveReport> report = DriveReport();
    if (leading()) {
      report = co_await store.ReportDrives();
      lists_drives = lists_drives || (report.ok() && report->drives > 1);
      if (report.ok() && !lists_drives) co_await Sleep(kSlowInterval);
    }
    if (!report.ok() || !report->can_heal()) {
      healing.Cancel();
      pass.reset();
    } else if (!pass || (pass->errors != report->errors && Now() >= pass->began + kSlowInterval)) {
      healing.Cancel();
      pass = {Now(), report->errors};
      healing.Spawn(KeepHealingNewest(store));
      healing.Spawn(KeepHealingAll(store));
    }
  }
}

}  // namespace varve
