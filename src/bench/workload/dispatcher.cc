#include "bench/workload/dispatcher.h"

#include <algorithm>

#include "base/async.h"
#include "bench/workload/sweeps.h"
#include "client/progress_bar.h"

namespace varve::bench {
namespace {

constexpr Duration kLookInterval = 100ms;
// A slow scan gets small pages, so that it too is spread over its whole time.
constexpr Duration kLongestPage = 250ms;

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

Task<std::vector<ScanRecord>> Dispatcher::Run(size_t turn) {
  std::vector<ScanRecord> records;
  for (co_await SleepUntil(schedule_.start); Now() < schedule_.end; turn += scenario_.scans) {
    ScanRecord& record = records.emplace_back();
    if (const Status status = co_await PinAndScan(turn, record); !status.ok()) {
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

Task<Status> Dispatcher::PinAndScan(size_t turn, ScanRecord& record) {
  const uint64_t starts = ledger_.dataset().size() - scenario_.scan_rows + 1;
  const uint64_t first = Executor::Current().Random() % starts;
  const Timestamp acknowledged = ledger_.observations().acknowledged();
  client::Client client = ClientOf(target_, turn);
  if (scenario_.route && !scenario_.floor && !target_.spared) client.FollowGuide();
  client::Pin pin(client);
  CO_ASSIGN_OR_RETURN(record.ts, co_await pin.Take("LATEST"));
  CheckLatest(ledger_, first, record.ts, acknowledged);
  ledger_.observations().NoteRead(record.ts);
  TaskScope counting;
  counting.Spawn(CountPickups(client, record.pickups));
  const Status scanned = co_await Scan(client, first, pin, record);
  counting.Cancel();
  const Status released = co_await pin.Release();
  co_return scanned.ok() ? released : scanned;
}

Task<Status> Dispatcher::Scan(client::Client& client, uint64_t first, const client::Pin& pin,
                              ScanRecord& record) {
  const uint64_t keys = scenario_.scan_rows;
  const auto time_for = [&](uint64_t passed) {
    const double share = static_cast<double>(passed) / static_cast<double>(keys);
    return std::chrono::duration_cast<Duration>(scenario_.scan_length * share);
  };
  const uint64_t page_rows = std::clamp<uint64_t>(
      keys / (1 + (scenario_.scan_length / kLongestPage)), 1, client::ScanOptions().page_rows);
  ScanCheck check(ledger_, record.ts, first, first + keys);
  client::Scan scan(client, record.ts, check.options(page_rows));
  const Instant start = Now();
  while (!scan.done() && Now() < schedule_.end) {
    const Instant asked = Now();
    const Result<client::Page> page = co_await scan.Next();
    if (page.Is(ErrorCode::kTooOld) && pin.held()) {
      ledger_.NoteWrong(check.next(), fmt::format("a scan under a live pin got {}", page.error()));
    }
    CO_RETURN_IF_ERROR(page);
    const uint64_t before = check.next();
    check.Check(*page);
    Report({.scan_rows = page->rows.size()});
    record.rows += page->rows.size();
    const Instant due = start + time_for(check.next() - first);
    record.behind = Elapsed(due, Now());
    // After a stall it catches up at twice its pace, not as fast as the links allow.
    const Instant soonest = asked + (time_for(check.next() - before) / 2);
    co_await SleepUntil(std::min(std::max(due, soonest), schedule_.end));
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
