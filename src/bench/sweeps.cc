#include "bench/sweeps.h"

#include <algorithm>
#include <atomic>

#include "bench/requests.h"
#include "client/pin.h"
#include "client/progress_bar.h"

namespace varve::bench {
namespace {

// Shared with the jobs, which outlive a cancelled sweep.
struct Sweep {
  Sweep(const std::string& label, const Ledger& ledger, uint64_t keys)
      : progress(std::in_place, label, fmt::format("{}s", ledger.dataset().name()), keys) {}

  std::optional<client::ProgressBar> progress;
  std::atomic<uint64_t> next_batch = 0;
};

Task<Status> RunAll(Crew& crew, std::vector<Crew::Job> jobs, Sweep& sweep) {
  const Status status = co_await crew.Run(std::move(jobs));
  sweep.progress.reset();  // Now, not when the last thread lets go.
  co_return status;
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
    // A cluster that says it is overloaded is alive, and worth waiting for however long it takes.
    Result<Timestamp> ts = Error{ErrorCode::kOverloaded};
    while (ts.Is(ErrorCode::kOverloaded)) ts = co_await client.Commit(ops);
    if (!ts.ok()) {
      sweep.next_batch = ledger.own_keys();  // Stops the other jobs.
      co_return ts.error();
    }
    ledger.NoteLoaded(batch, *ts);
    sweep.progress->Add(end - first);
  }
}

Task<Status> AuditPart(const Target& target, size_t turn, ScanCheck check, Timestamp ts,
                       Sweep& sweep) {
  client::Client client = ClientOf(target, turn);
  for (client::Scan scan(client, ts, check.options(kDefaultPageRows)); !scan.done();) {
    CO_ASSIGN_OR_RETURN(const client::Page page, co_await scan.Next());
    const uint64_t before = check.next();
    check.Check(page);
    sweep.progress->Add(check.next() - before);
  }
  co_return kOk;
}

}  // namespace

client::Client ClientOf(const Target& target, size_t turn) {
  std::vector<std::string> addresses = target.addresses;
  std::ranges::rotate(addresses, addresses.begin() + static_cast<int>(turn % addresses.size()));
  return {addresses, target.credentials};
}

Task<Status> Load(Crew& crew, const Target& target, Ledger& ledger) {
  if (ledger.own_keys() == 0) co_return kOk;
  const auto sweep = std::make_shared<Sweep>("Loading ", ledger, ledger.own_keys());
  std::vector<Crew::Job> jobs;
  for (size_t turn = 0; turn < std::max<size_t>(16, 2 * target.addresses.size()); ++turn) {
    jobs.emplace_back([&, turn, sweep] { return LoadBatches(target, turn, ledger, *sweep); });
  }
  co_return co_await RunAll(crew, std::move(jobs), *sweep);
}

Task<Status> Audit(Crew& crew, const Target& target, Ledger& ledger) {
  const uint64_t keys = ledger.dataset().size();
  if (keys == 0) co_return kOk;
  client::Client client = ClientOf(target, 0);
  client::Pin pin(client);
  CO_ASSIGN_OR_RETURN(const Timestamp ts, co_await pin.Take("LATEST"));
  CheckLatest(ledger, 0, ts, ledger.evidence().acknowledged());
  const auto sweep = std::make_shared<Sweep>("Checking", ledger, keys);
  const size_t parts = std::max(crew.threads(), target.addresses.size());
  std::vector<Crew::Job> jobs;
  for (size_t part = 0; part < parts; ++part) {
    const ScanCheck check(ledger, ts, keys * part / parts, keys * (part + 1) / parts);
    jobs.emplace_back([=, &target] { return AuditPart(target, part, check, ts, *sweep); });
  }
  CO_RETURN_IF_ERROR(co_await RunAll(crew, std::move(jobs), *sweep));
  co_return co_await pin.Release();
}

}  // namespace varve::bench
