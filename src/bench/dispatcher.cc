#include "bench/dispatcher.h"

#include <algorithm>

#include "base/async.h"
#include "bench/sweeps.h"
#include "client/progress_bar.h"

namespace varve::bench {
namespace {

constexpr Duration kLookInterval = 100ms;
// Each strand asks for a page this often, so that a page may take as long.
constexpr Duration kPageInterval = 100ms;
// Other clients' replies wait behind a page on its node's link.
constexpr uint64_t kPageRows = 250;
constexpr uint64_t kMostStrands = 64;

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
  const Timestamp acknowledged = ledger_.evidence().acknowledged();
  client::Client client = ClientOf(target_, turn);
  client::Pin pin(client);
  CO_ASSIGN_OR_RETURN(record.ts, co_await pin.Take("LATEST"));
  CheckLatest(ledger_, first, record.ts, acknowledged);
  ledger_.evidence().NoteRead(record.ts);
  TaskScope counting;
  counting.Spawn(CountPickups(client, record.pickups));
  const Status scanned = co_await Scan(turn, first, pin, record);
  counting.Cancel();
  const Status released = co_await pin.Release();
  co_return scanned.ok() ? released : scanned;
}

Task<Status> Dispatcher::Scan(size_t turn, uint64_t first, const client::Pin& pin,
                              ScanRecord& record) {
  const uint64_t keys = scenario_.scan_rows;
  // A short range gets small pages, so that it too is spread over the whole time.
  const auto rows_per_interval =
      std::max<uint64_t>(keys / (1 + (scenario_.scan_length / kPageInterval)), 1);
  const uint64_t strands = std::min(1 + ((rows_per_interval - 1) / kPageRows), kMostStrands);
  const uint64_t page_rows = std::min(rows_per_interval / strands, kDefaultPageRows);
  const Instant start = Now();
  TaskScope scope;
  std::vector<Future<Result<bool>>> ends;
  for (uint64_t i = 0; i < strands; ++i) {
    const uint64_t from = keys * i / strands;
    const Strand strand{.turn = (turn * strands) + i,
                        .first = first + from,
                        .keys = (keys * (i + 1) / strands) - from,
                        .page_rows = page_rows,
                        .start = start + (kPageInterval * i / strands)};
    ends.push_back(Start(scope, Follow(strand, pin, record)));
  }
  Status status = kOk;
  bool finished = true;
  for (const Future<Result<bool>>& end : ends) {
    const Result<bool> reached = co_await end;
    if (!reached.ok()) status = reached.error();
    finished = finished && reached.ok() && *reached;
  }
  record.took = Elapsed(start, Now());
  record.finished = finished;
  co_return status;
}

Task<Result<bool>> Dispatcher::Follow(Strand strand, const client::Pin& pin, ScanRecord& record) {
  const auto time_for = [&](uint64_t keys) {
    const double share = static_cast<double>(keys) / static_cast<double>(strand.keys);
    return std::chrono::duration_cast<Duration>(scenario_.scan_length * share);
  };
  client::Client client = ClientOf(target_, strand.turn);
  ScanCheck check(ledger_, record.ts, strand.first, strand.first + strand.keys);
  client::Scan scan(client, record.ts, check.options(strand.page_rows));
  Duration behind{};
  for (co_await SleepUntil(strand.start); !scan.done() && Now() < schedule_.end;) {
    // After a stall it catches up at twice its pace, not as fast as the links allow.
    const Instant soonest = Now() + (time_for(strand.page_rows) / 2);
    const Result<client::Page> page = co_await scan.Next();
    if (page.Is(ErrorCode::kTooOld) && pin.held()) {
      ledger_.NoteWrong(check.next(), fmt::format("a scan under a live pin got {}", page.error()));
    }
    CO_RETURN_IF_ERROR(page);
    check.Check(*page);
    Report({.scan_rows = page->rows.size()});
    record.rows += page->rows.size();
    const Instant due = strand.start + time_for(check.next() - strand.first);
    behind = Elapsed(due, Now());
    co_await SleepUntil(std::min(std::max(due, soonest), schedule_.end));
  }
  record.behind = std::max(record.behind, behind);
  co_return scan.done();
}

void Dispatcher::Report(Tally tally) {
  Tallies tallies;
  tallies[schedule_.SecondOf(std::min(Now(), schedule_.end - 1us))] = std::move(tally);
  box_.Put(std::move(tallies));
}

}  // namespace varve::bench
