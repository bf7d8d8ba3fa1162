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
// How often to ask a server that lists no drives, and to start over for one that keeps failing.
constexpr Duration kSlowInterval = 60s;
// MinIO drops what its queue of 100,000 heals cannot hold, so older objects are asked for slowly.
constexpr size_t kNewest = 10'000;
constexpr Duration kOlderPause = 50ms;

Task<Status> AskForEach(Store& store, size_t most) {
  CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, co_await store.List("", "", Lane::kBulk));
  std::ranges::sort(objects, std::greater(), &ObjectInfo::modified);
  for (size_t i = 0; i < std::min(most, objects.size()); ++i) {
    if (i >= kNewest) co_await Sleep(kOlderPause);
    // An upload that was cut short can fail every look, and must not hold up the rest.
    std::ignore = co_await store.Exists(objects[i].name, Lane::kBulk);
  }
  co_return kOk;
}

Task<> HealAll(Store& store) {
  std::ignore = co_await AskForEach(store, kNewest);
  for (bool asked = false; !asked;) {
    co_await Sleep(kSecondPassDelay);
    asked = (co_await AskForEach(store, SIZE_MAX)).ok();
  }
  spdlog::info("MinIO has been asked to heal whatever its drives have missed");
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

Task<> HealNewest(Store& store) {
  const Result<DriveReport> report = co_await store.ReportDrives();
  if (report.ok() && report->can_heal()) std::ignore = co_await AskForEach(store, kNewest);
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
      healing.Spawn(HealAll(store));
    }
  }
}

}  // namespace varve
