#include "bench/dispatcher.h"

#include <algorithm>

#include "base/async.h"
#include "bench/sweeps.h"
#include "client/progress_bar.h"

namespace varve::bench {
namespace {

constexpr Duration kLookInterval = 100ms;

Task<> CountPickups(client::Client& client, uint64_t& pickups) {
  for (int64_t newest = -1;; co_await Sleep(kLookInterval)) {
    const Result<client::Info> info = co_await FetchInfo(client.connection());
    if (!info.ok()) continue;
    const int64_t checkpoint = info->Integer("varve_checkpoint_id");
    if (newest >= 0 && checkpoint > newest) ++pickups;
    newest = std::max(newest, checkpoint);
  }
}

}  // namespace

Task<std::vector<ScanRecord>> Dispatcher::Run(const Target& target, size_t turn) {
  std::vector<ScanRecord> records;
  for (co_await SleepUntil(schedule_.start); Now() < schedule_.end; turn += scenario_.scans) {
    client::Client client = ClientOf(target, turn);
    ScanRecord& record = records.emplace_back();
    if (const Status status = co_await PinAndScan(client, record); !status.ok()) {
      Tally tally;
      tally.NoteFailure(status.error());
      Report(std::move(tally));
      narrator_.Announce(fmt::format("A scan failed: {}", status.error()));
      co_await Sleep(1s);
    } else if (record.finished) {
      narrator_.Announce(
          fmt::format("A scan pinned at {} read {} rows in {:.0f} s, across {} pickups.", record.ts,
                      client::FormatCount(record.rows), record.took / 1.0s, record.pickups));
    }
  }
  co_return records;
}

Task<Status> Dispatcher::PinAndScan(client::Client& client, ScanRecord& record) {
  const uint64_t starts = ledger_.dataset().size() - scenario_.scan_rows + 1;
  const uint64_t first = Executor::Current().Random() % starts;
  const Timestamp acknowledged = ledger_.evidence().acknowledged();
  client::Pin pin(client);
  CO_ASSIGN_OR_RETURN(record.ts, co_await pin.Take("LATEST"));
  CheckLatest(ledger_, first, record.ts, acknowledged);
  ledger_.evidence().NoteRead(record.ts);
  const Status scanned = co_await Scan(client, first, record);
  if (scanned.Is(ErrorCode::kTooOld) && pin.held()) {
    ledger_.NoteWrong(first, fmt::format("a scan under a live pin got {}", scanned.error()));
  }
  const Status released = co_await pin.Release();
  co_return scanned.ok() ? released : scanned;
}

Task<Status> Dispatcher::Scan(client::Client& client, uint64_t first, ScanRecord& record) {
  const uint64_t keys = scenario_.scan_rows;
  const Duration length = scenario_.scan_length;
  // A short range gets small pages, so that it too is spread over the whole time.
  const auto page_rows = std::clamp<uint64_t>(keys / (1 + (length / 100ms)), 1, kDefaultPageRows);
  ScanCheck check(ledger_, record.ts, first, first + keys);
  client::Scan scan(client, record.ts, check.options(page_rows));
  TaskScope scope;
  scope.Spawn(CountPickups(client, record.pickups));
  const Instant start = Now();
  while (!scan.done() && Now() < schedule_.end) {
    CO_ASSIGN_OR_RETURN(const client::Page page, co_await scan.Next());
    check.Check(page);
    Report({.scan_rows = page.rows.size()});
    const double done = static_cast<double>(check.next() - first) / static_cast<double>(keys);
    const Instant due = start + std::chrono::duration_cast<Duration>(length * done);
    record.rows += page.rows.size();
    record.behind = std::max(Elapsed(due, Now()), Duration{});
    co_await SleepUntil(std::min(due, schedule_.end));
    record.took = Elapsed(start, Now());
  }
  record.finished = scan.done();
  co_return kOk;
}

void Dispatcher::Report(Tally tally) {
  Tallies tallies;
  tallies[schedule_.SecondOf(std::min(Now(), schedule_.end - 1us))] = std::move(tally);
  box_.Put(std::move(tallies));
}

}  // namespace varve::bench
