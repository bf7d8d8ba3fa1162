#include "bench/workload/sweeps.h"

#include <algorithm>
#include <atomic>
#include <cmath>

#include "bench/workload/requests.h"
#include "client/pin.h"
#include "client/progress_bar.h"

namespace varve::bench {
namespace {

constexpr size_t kBatchesInFlight = 32;

// Shared with the jobs, which outlive a cancelled sweep.
struct Sweep {
  Sweep(const std::string& label, const Ledger& ledger, uint64_t keys)
      : progress(std::in_place, label, fmt::format("{}s", ledger.dataset().name()), keys) {}

  std::optional<client::ProgressBar> progress;
  std::atomic<uint64_t> next_batch = 0;
  std::atomic<uint64_t> batches_loaded = 0;
  std::atomic<uint64_t> rows_found = 0;
};

Task<Status> RunAll(Crew& crew, std::vector<Crew::Job> jobs, Sweep& sweep) {
  const Status status = co_await crew.Run(std::move(jobs));
  sweep.progress.reset();  // Now, not when the last thread lets go.
  co_return status;
}

// A cluster that says it is overloaded, or that takes other batches, is worth waiting for however
// long it takes. A commit in doubt cannot land after its call, so the last one gives the version.
Task<Result<Timestamp>> CommitWhileAlive(client::Client& client, client::Request ops,
                                         Sweep& sweep) {
  while (true) {
    const uint64_t before = sweep.batches_loaded;
    Result<Timestamp> ts = co_await client.Commit(ops);
    if (ts.ok()) ++sweep.batches_loaded;
    const bool timed_out = ts.Is(ErrorCode::kUnavailable) || ts.Is(ErrorCode::kUnknown);
    const bool lost_to_others = timed_out && sweep.batches_loaded > before;
    if (!ts.Is(ErrorCode::kOverloaded) && !lost_to_others) co_return ts;
  }
}

Task<Status> LoadBatches(const Target& target, size_t turn, Ledger& ledger, Sweep& sweep) {
  client::Client client = ClientOf(target, turn);
  while (true) {
    const uint64_t batch = sweep.next_batch++;
    const uint64_t first = batch * ledger.batch_keys();
    const uint64_t end = std::min(first + ledger.batch_keys(), ledger.own_keys());
    if (first >= end) co_return kOk;
    client::Request ops;
    ops.reserve(3 * (end - first));
    for (uint64_t position = first; position < end; ++position) {
      const uint64_t key = ledger.share().Key(position);
      ops.emplace_back("PUT");
      ops.push_back(ledger.dataset().Key(key));
      ops.push_back(ledger.dataset().Value(key, 0));
    }
    const Result<Timestamp> ts = co_await CommitWhileAlive(client, std::move(ops), sweep);
    if (!ts.ok()) {
      sweep.next_batch = ledger.own_keys();  // Stops the other jobs.
      co_return ts.error();
    }
    ledger.NoteLoaded(batch, *ts);
    sweep.progress->Add(end - first);
  }
}

Status CheckGenerated(const Dataset& dataset, const client::Page& page) {
  for (const client::Row& row : page.rows) {
    if (dataset.IsGenerated(row.value)) continue;
    return MakeError(ErrorCode::kInvalid,
                     "the cluster holds {}, which the benchmark did not write. It overwrites "
                     "shipment/ and document/ keys, so give it another cluster",
                     Quoted(row.key));
  }
  return kOk;
}

// With no use, a scan only makes sure that the benchmark wrote the rows.
using Use = std::optional<ScanCheck::Use>;

// Some whole batches of a ledger's positions.
struct Part {
  size_t turn;
  uint64_t first;
  uint64_t end;
};

Task<Status> ScanPart(const Target& target, Ledger& ledger, Part part, Timestamp ts, Use use,
                      Sweep& sweep) {
  client::Client client = ClientOf(target, part.turn);
  const Share& share = ledger.share();
  for (uint64_t position = part.first; position < part.end; position = share.RunEnd(position)) {
    const uint64_t last = std::min(share.RunEnd(position), part.end) - 1;
    ScanCheck check(ledger, ts, share.Key(position), share.Key(last) + 1,
                    use.value_or(ScanCheck::Use::kJudge));
    for (client::Scan scan(client, ts, check.options(kDefaultPageRows)); !scan.done();) {
      CO_ASSIGN_OR_RETURN(const client::Page page, co_await scan.Next());
      if (use != ScanCheck::Use::kJudge) CO_RETURN_IF_ERROR(CheckGenerated(ledger.dataset(), page));
      const uint64_t before = check.next();
      if (use) check.Check(page);
      sweep.progress->Add(use ? check.next() - before : page.rows.size());
      sweep.rows_found += page.rows.size();
    }
  }
  co_return kOk;
}

// Reads the ledger's share under a pin at LATEST, and gives how many of its keys were present.
// Of each part that a job reads, it reads only the fraction `sampled`.
Task<Result<uint64_t>> ScanShare(Crew& crew, const Target& target, Ledger& ledger, Use use,
                                 double sampled = 1) {
  const uint64_t keys = ledger.own_keys();
  if (keys == 0) co_return 0;
  client::Client client = ClientOf(target, 0);
  client::Pin pin(client);
  CO_ASSIGN_OR_RETURN(const Timestamp ts, co_await pin.Take("LATEST"));
  CheckLatest(ledger, 0, ts, ledger.observations().acknowledged());
  const auto sample_of = [sampled](uint64_t count) {
    return static_cast<uint64_t>(std::ceil(static_cast<double>(count) * sampled));
  };
  const auto sweep = std::make_shared<Sweep>("Checking", ledger, sample_of(keys));
  const size_t parts = std::max(crew.threads(), target.Serving().size() / ledger.share().count);
  const uint64_t part_keys = ((keys / ledger.batch_keys() / parts) + 1) * ledger.batch_keys();
  std::vector<Crew::Job> jobs;
  for (uint64_t first = 0; first < keys; first += part_keys) {
    const Part part{(ledger.share().index * parts) + jobs.size(), first,
                    first + sample_of(std::min(part_keys, keys - first))};
    jobs.emplace_back(
        [=, &target, &ledger] { return ScanPart(target, ledger, part, ts, use, *sweep); });
  }
  CO_RETURN_IF_ERROR(co_await RunAll(crew, std::move(jobs), *sweep));
  CO_RETURN_IF_ERROR(co_await pin.Release());
  co_return sweep->rows_found.load();
}

}  // namespace

client::Client ClientOf(const Target& target, size_t turn) {
  std::vector<std::string> addresses;
  for (const size_t node : target.Serving()) addresses.push_back(target.addresses[node]);
  std::ranges::rotate(addresses, addresses.begin() + static_cast<int>(turn % addresses.size()));
  return {addresses, target.credentials};
}

Task<Status> CheckNothingIsReal(Crew& crew, const Target& target, Ledger& ledger) {
  if (ledger.own_keys() == 0) co_return kOk;
  // Real keys of another form lie at either end, outside the range that is loaded.
  client::Client client = ClientOf(target, 0);
  client::Request request{"RANGE", "LATEST", "PREFIX", fmt::format("{}/", ledger.dataset().name()),
                          "LIMIT", "1"};
  for (const bool reverse : {false, true}) {
    if (reverse) request.emplace_back("REV");
    CO_ASSIGN_OR_RETURN(Bytes reply, co_await client.Call(request));
    CO_ASSIGN_OR_RETURN(const client::Page page, client::ParsePage(std::move(reply)));
    if (page.rows.empty() && !page.next) co_return kOk;
    CO_RETURN_IF_ERROR(CheckGenerated(ledger.dataset(), page));
  }
  CO_RETURN_IF_ERROR(co_await ScanShare(crew, target, ledger, std::nullopt));
  co_return kOk;
}

Task<Status> Load(Crew& crew, const Target& target, Ledger& ledger) {
  if (ledger.own_keys() == 0) co_return kOk;
  const auto sweep = std::make_shared<Sweep>("Loading ", ledger, ledger.own_keys());
  std::vector<Crew::Job> jobs;
  // More at once, from all drivers together, would only wait at the leader until they timed out.
  // Documents wait for the store twice, and their bytes do not go to the leader.
  const size_t in_flight = ledger.dataset().documents() ? 2 * kBatchesInFlight : kBatchesInFlight;
  const size_t at_once = std::max<size_t>(in_flight / ledger.share().count, 1);
  for (size_t job = 0; job < at_once; ++job) {
    const size_t turn = (ledger.share().index * at_once) + job;
    jobs.emplace_back([&, turn, sweep] { return LoadBatches(target, turn, ledger, *sweep); });
  }
  co_return co_await RunAll(crew, std::move(jobs), *sweep);
}

Task<Status> Adopt(Crew& crew, const Target& target, Ledger& ledger) {
  CO_ASSIGN_OR_RETURN(const uint64_t found,
                      co_await ScanShare(crew, target, ledger, ScanCheck::Use::kAdopt));
  if (found >= ledger.own_keys() / 2) co_return kOk;
  co_return MakeError(ErrorCode::kInvalid, "only {} of {} {}s are loaded: leave out --rerun", found,
                      ledger.own_keys(), ledger.dataset().name());
}

Task<Status> Audit(Crew& crew, const Target& target, Ledger& ledger, double sampled) {
  CO_RETURN_IF_ERROR(co_await ScanShare(crew, target, ledger, ScanCheck::Use::kJudge, sampled));
  co_return kOk;
}

}  // namespace varve::bench
