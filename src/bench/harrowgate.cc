#include "bench/harrowgate.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/quantities.h"
#include "bench/checks/late_writes.h"
#include "bench/floor/floor.h"
#include "bench/workload/fault.h"
#include "bench/workload/sweeps.h"
#include "bench/workload/traffic.h"
#include "client/progress_bar.h"
#include "net/resources.h"

namespace varve::bench {
namespace {

// Less than one generator thread can send and check, so that it keeps to its schedule.
constexpr double kRowRequestsPerThread = 40'000;
constexpr double kDocumentRequestsPerThread = 6'000;
constexpr Duration kTimeToConnect = 500ms;
constexpr Duration kOldestRead = 50s;

size_t ThreadsFor(const Scenario& scenario, double share, double per_thread) {
  const double per_s = (scenario.reads_per_s + scenario.writes_per_s) * scenario.burst * share;
  return std::ceil(per_s / static_cast<double>(scenario.share.count) / per_thread);
}

// Beside its own nodes the generator keeps to a share of the cores. A thread that waits for a core
// is later than one that is always busy, which only sends larger batches.
size_t RowThreads(const Scenario& scenario, bool own_cluster) {
  constexpr double kShareOfCores = 0.4;
  if (scenario.threads > 0 && scenario.document_share < 1) return scenario.threads;
  const size_t wanted = ThreadsFor(scenario, 1 - scenario.document_share, kRowRequestsPerThread);
  const size_t most = std::ceil(kShareOfCores * static_cast<double>(UsableCores()));
  return own_cluster ? std::min(wanted, most) : wanted;
}

Task<Result<Duration>> FetchSetting(client::Client& client, std::string name) {
  CO_ASSIGN_OR_RETURN(const Bytes reply, co_await client.Call({"CONFIG", "GET", name}));
  client::ReplyReader reader(reply.view());
  reader.ExpectArray(2);
  std::ignore = reader.Text();
  const std::string_view value = reader.Text();
  CO_RETURN_IF_ERROR(reader.Finish());
  co_return ParseDuration(value);
}

// Learns the cluster's id, so that no other cluster's answers are judged, and which node to spare.
Task<Status> Survey(Target& target, const Scenario& scenario) {
  client::Client client = ClientOf(target, 0);
  CO_RETURN_IF_ERROR(co_await client.Call({"NOW"}));  // Waits for a leader.
  CO_ASSIGN_OR_RETURN(const client::Info first, co_await FetchInfo(client.connection()));
  target.credentials.cluster_id = first.Text("varve_cluster_id");
  if (scenario.floor && target.credentials.cluster_id != kFloorId) {
    co_return MakeError(ErrorCode::kInvalid, "{} is a real node, and --floor needs `varve floor`",
                        client.connection().address());
  }
  if (scenario.floor && scenario.avoid_leader) target.spared = 0;
  for (size_t node = 0; scenario.avoid_leader && node < target.addresses.size(); ++node) {
    client::Connection connection(target.addresses[node], target.credentials);
    CO_ASSIGN_OR_RETURN(const client::Info info, co_await FetchInfo(connection));
    if (info.Text("varve_name") == first.Text("varve_leader")) target.spared = node;
  }
  if (!target.Serving().empty()) co_return kOk;
  co_return Error{ErrorCode::kInvalid, "--avoid-leader needs a node that does not lead"};
}

// Says through the cluster that this driver's share is ready, and waits for the others.
Task<Status> MeetOtherDrivers(client::Client& client, const Scenario& scenario,
                              Observations& observations) {
  const auto key_of = [](uint64_t driver) { return fmt::format("bench/driver/{}", driver); };
  const std::string run = scenario.RunName();
  CO_ASSIGN_OR_RETURN(const Timestamp ts,
                      co_await client.Commit({"PUT", key_of(scenario.share.index), run}));
  observations.NoteCommit(ts);
  for (uint64_t driver = 0; driver < scenario.share.count;) {
    CO_ASSIGN_OR_RETURN(const Bytes reply, co_await client.Call({"GET", key_of(driver)}));
    if (client::ReplyReader(reply.view()).TextOrNil() == run) {
      ++driver;
    } else {
      co_await Sleep(50ms);
    }
  }
  co_return kOk;
}

constexpr std::string_view kLine = "{:>7}{:>9}{:>8}{:>9}{:>8}{:>8}{:>10}{:>8}{:>7}{:>7}{:>6}";

class Run {
 public:
  Run(const Scenario& scenario, Target target, Narrator narrator)
      : results_{.scenario = scenario},
        target_(std::move(target)),
        narrator_(narrator),
        observations_(scenario.floor),
        rows_({Dataset::Kind::kShipments, scenario.rows, scenario.seed}, scenario.share,
              observations_),
        documents_({scenario.sparse_documents ? Dataset::Kind::kSparseDocuments
                                              : Dataset::Kind::kDocuments,
                    scenario.documents, scenario.seed},
                   scenario.share, observations_),
        row_threads_(RowThreads(scenario, target_.own != nullptr)),
        document_threads_(
            ThreadsFor(scenario, scenario.document_share, kDocumentRequestsPerThread)),
        crew_(row_threads_ + document_threads_ + scenario.scans + 1) {}

  Task<Status> Prepare();
  Task<> Offer(std::function<Task<>()> alongside);
  Task<Results> Finish();

 private:
  const Scenario& scenario() const { return results_.scenario; }
  Task<Status> PrepareFloor();
  // One thread's part, if this many share the ledger's dataset.
  Traffic::Load LoadOfThread(Ledger& ledger, size_t threads) const;
  void AddTraffic(std::initializer_list<Ledger*> ledgers, size_t threads,
                  std::vector<Crew::Job>& jobs);
  Task<Status> Drive(std::vector<size_t> nodes, std::vector<Traffic::Load> loads);
  Task<Status> Dispatch(size_t turn, std::vector<ScanRecord>& records);
  Task<> StrikeLater(const InfoPoller& poller);
  Task<> ShowEachSecond(const InfoPoller& poller);
  // Adds what the threads have measured to the results, and gives all of it together.
  Tally Collect();
  Task<> CheckFinalState();
  void NoteBreakdown(std::string_view step, const Error& error);

  Results results_;
  Target target_;
  Narrator narrator_;
  Observations observations_;
  Ledger rows_;
  Ledger documents_;
  Timestamp loaded_;
  std::optional<client::Connection> meeting_;  // Tells a floor server that this driver is there.
  Schedule schedule_;
  TallyBox box_;
  std::deque<std::vector<ScanRecord>> scans_;  // By dispatcher.
  size_t row_threads_;
  size_t document_threads_;
  Crew crew_;
};

Task<Status> Run::Prepare() {
  CO_RETURN_IF_ERROR(co_await Survey(target_, scenario()));
  if (scenario().floor) co_return co_await PrepareFloor();
  client::Client client = ClientOf(target_, 0);
  CO_ASSIGN_OR_RETURN(results_.retention, co_await FetchSetting(client, "retention"));
  CO_ASSIGN_OR_RETURN(results_.checkpoint_interval,
                      co_await FetchSetting(client, "checkpoint-interval"));
  CO_ASSIGN_OR_RETURN(results_.lease, co_await FetchSetting(client, "lease"));
  const bool loads = scenario().rerun == 0;
  for (Ledger* ledger : {&rows_, &documents_}) {
    if (loads) CO_RETURN_IF_ERROR(co_await CheckNothingIsReal(crew_, target_, *ledger));
  }
  // Nodes that have only just been started hold no earlier run's writes.
  if (target_.own == nullptr) {
    CO_RETURN_IF_ERROR(co_await OutwaitEarlierRuns(client, scenario(), narrator_));
  }
  if (loads) CO_RETURN_IF_ERROR(co_await MarkWriting(client, scenario()));
  const Instant start = Now();
  for (Ledger* ledger : {&rows_, &documents_}) {
    CO_RETURN_IF_ERROR(co_await (loads ? Load : Adopt)(crew_, target_, *ledger));
  }
  results_.load_took = Elapsed(start, Now());
  if (!loads) CO_RETURN_IF_ERROR(co_await MarkWriting(client, scenario()));
  if (scenario().share.count > 1) narrator_.Say("Waiting for the other drivers.");
  CO_RETURN_IF_ERROR(co_await MeetOtherDrivers(client, scenario(), observations_));
  CO_ASSIGN_OR_RETURN(loaded_.value, co_await client.CallForInteger({"NOW"}));
  CheckLatest(rows_, 0, loaded_, observations_.acknowledged());
  observations_.NoteRead(loaded_);
  co_return kOk;
}

Task<Status> Run::PrepareFloor() {
  loaded_ = Executor::Current().WallTime();
  for (Ledger* ledger : {&rows_, &documents_}) {
    for (uint64_t batch = 0; batch * ledger->batch_keys() < ledger->own_keys(); ++batch) {
      ledger->NoteLoaded(batch, loaded_);
    }
  }
  if (scenario().share.count > 1) narrator_.Say("Waiting for the other drivers.");
  meeting_.emplace(target_.addresses.front(), target_.credentials);
  co_return co_await MeetAtFloor(*meeting_, scenario().share.count);
}

Task<> Run::Offer(std::function<Task<>()> alongside) {
  schedule_.start = Now() + kTimeToConnect;
  schedule_.measured_from = schedule_.start + scenario().warm_up;
  schedule_.end = schedule_.measured_from + scenario().length;
  results_.timed_from = Executor::Current().WallTime() + kTimeToConnect + scenario().warm_up;
  std::vector<Crew::Job> jobs;
  if (scenario().shared_connections && row_threads_ > 0) {
    AddTraffic({&rows_, &documents_}, row_threads_, jobs);
  } else {
    AddTraffic({&rows_}, row_threads_, jobs);
    AddTraffic({&documents_}, document_threads_, jobs);
  }
  for (uint64_t scan = 0; scan < scenario().share.Of(scenario().scans); ++scan) {
    jobs.emplace_back([this, scan, &records = scans_.emplace_back()] {
      return Dispatch(1 + scenario().share.Key(scan), records);
    });
  }

  const InfoPoller poller(target_, schedule_);
  TaskScope scope;
  scope.Spawn(ShowEachSecond(poller));
  if (alongside) scope.Spawn(alongside());
  const Future<HostUsage> host = Start(scope, WatchHost(schedule_));
  const Future<Status> offered = Start(scope, crew_.Run(std::move(jobs)));
  if (scenario().fault != Fault::kNone) co_await StrikeLater(poller);
  std::ignore = co_await offered;
  co_await SleepUntil(schedule_.end + 100ms);  // For the last line.
  results_.host = co_await host;
  results_.nodes = poller.nodes();
  Collect();
}

Traffic::Load Run::LoadOfThread(Ledger& ledger, size_t threads) const {
  const bool documents = ledger.dataset().documents();
  const double share = documents ? scenario().document_share : 1 - scenario().document_share;
  const uint64_t connections = scenario().connections;
  const uint64_t all_threads = threads * scenario().share.count;
  return {
      .ledger = &ledger,
      .reads_per_s = scenario().reads_per_s * share / static_cast<double>(all_threads),
      .writes_per_s = scenario().writes_per_s * share / static_cast<double>(all_threads),
      .read_connections = (documents && share < 1 ? connections / 8 : connections) / all_threads,
      .write_connections = connections / 8 / all_threads,
      .mix = {.loaded = loaded_,
              .oldest_read = std::min(kOldestRead, results_.retention * 5 / 6),
              .hot_key_share = documents ? 0 : scenario().hot_key_share}};
}

// Each thread keeps to as few nodes as it can, so that a node gets its requests in bunches, and the
// sockets at both ends of a connection stay in few processors' caches.
void Run::AddTraffic(std::initializer_list<Ledger*> ledgers, size_t threads,
                     std::vector<Crew::Job>& jobs) {
  std::vector<size_t> nodes = target_.Serving();
  nodes.resize(nodes.size() + scenario().busy_node_weight - 1, size_t{nodes.back()});
  const size_t parts = std::lcm(threads, nodes.size());
  for (size_t thread = 0; thread < threads; ++thread) {
    std::vector<size_t> own(parts / threads);
    for (size_t i = 0; i < own.size(); ++i) {
      own[i] = nodes[((thread * own.size()) + i) * nodes.size() / parts];
    }
    std::vector<Traffic::Load> loads;
    for (Ledger* ledger : ledgers) loads.push_back(LoadOfThread(*ledger, threads));
    jobs.emplace_back([this, own, loads] { return Drive(own, loads); });
  }
}

Task<Status> Run::Drive(std::vector<size_t> nodes, std::vector<Traffic::Load> loads) {
  Traffic traffic(scenario(), target_, std::move(nodes), loads, box_);
  co_await traffic.Run(schedule_);
  co_return kOk;
}

Task<Status> Run::Dispatch(size_t turn, std::vector<ScanRecord>& records) {
  Dispatcher dispatcher(rows_, scenario(), target_, schedule_, box_, narrator_);
  records = co_await dispatcher.Run(turn);
  co_return kOk;
}

Task<> Run::StrikeLater(const InfoPoller& poller) {
  co_await SleepUntil(schedule_.measured_from + scenario().fault_at);
  const Result<size_t> node = co_await Strike(scenario(), target_, poller, narrator_);
  if (node.ok()) {
    results_.struck_node = *node;
  } else {
    NoteBreakdown("the fault", node.error());
  }
}

Tally Run::Collect() {
  Tally all;
  for (const Tallies& tallies : box_.TakeAll()) {
    results_.Add(tallies);
    for (const auto& [second, tally] : tallies) all.Merge(tally);
  }
  return all;
}

// A line shows what was answered in that second, whenever it was due.
Task<> Run::ShowEachSecond(const InfoPoller& poller) {
  constexpr int64_t kLinesPerHeading = 30;
  const int64_t first = schedule_.SecondOf(schedule_.start);
  for (int64_t second = first; second <= schedule_.SecondOf(schedule_.end - 1us); ++second) {
    if ((second - first) % kLinesPerHeading == 0) {
      narrator_.Say(fmt::format(kLine, "second", "reads", "p99 ms", "commits", "p99 ms", "doc p99",
                                "scan rows", "pickups", "lag ms", "failed", "wrong"));
    }
    co_await SleepUntil(schedule_.measured_from + ((second + 1) * 1s) + 50ms);
    const Tally tally = Collect();
    double pickups = 0;
    int64_t lag_ms = 0;
    for (const NodeRecord& node : poller.nodes()) {
      pickups = std::max(pickups, node.Rise("varve_checkpoints_adopted"));
      if (node.answering) lag_ms = std::max(lag_ms, node.info.Integer("varve_lag_ms"));
    }
    const auto p99 = [&](Kinds kinds) { return FormatWait(tally.Waits(kinds).PercentileMs(0.99)); };
    narrator_.Say(fmt::format(kLine, second < 0 ? "warm-up" : fmt::to_string(second + 1),
                              client::FormatCount(tally.Waits(kReads).count()), p99(kReads),
                              client::FormatCount(tally.commits), p99({Kind::kWrite}),
                              p99(kDocuments), client::FormatCount(tally.scan_rows), pickups,
                              lag_ms, tally.failed(), observations_.wrong_answers()));
  }
}

void Run::NoteBreakdown(std::string_view step, const Error& error) {
  results_.breakdowns.push_back(fmt::format("{} failed: {}", step, error));
}

Task<> Run::CheckFinalState() {
  client::Client client = ClientOf(target_, scenario().share.index);
  // If this fails, the next run only waits longer.
  std::ignore = co_await MarkStopped(client, scenario(), observations_.doubt());
  for (Ledger* ledger : {&rows_, &documents_}) {
    const double share = ledger == &documents_ ? scenario().audit_share : 1;
    const Status audited = co_await Audit(crew_, target_, *ledger, share);
    if (!audited.ok()) NoteBreakdown("the final check", audited.error());
    results_.answers_checked += ledger->claims_judged();
  }
}

Task<Results> Run::Finish() {
  if (!scenario().floor) co_await CheckFinalState();
  for (size_t node = 0; target_.own != nullptr && node < target_.addresses.size(); ++node) {
    const Status alive = target_.own->CheckAlive(node);
    if (!alive.ok()) results_.breakdowns.push_back(alive.error().message);
  }
  for (const auto& records : scans_) std::ranges::copy(records, std::back_inserter(results_.scans));
  results_.wrong_answers = observations_.wrong_answers();
  results_.wrong_examples = observations_.examples();
  co_return results_;
}

}  // namespace

Status Validate(const Scenario& scenario, bool own_cluster) {
  const Share& share = scenario.share;
  const std::initializer_list<std::pair<bool, const char*>> mistakes = {
      {share.index >= share.count, "--driver must be less than --drivers"},
      {share.count > 1 && own_cluster, "several drivers need a running cluster: give --node"},
      {scenario.document_share < 1 && scenario.rows < share.count,
       "--rows must give each driver a row"},
      {scenario.document_share > 0 && scenario.documents < share.count,
       "--documents must give each driver a document, unless --document-share is 0"},
      {scenario.scans > 0 && (scenario.scan_rows == 0 || scenario.scan_rows > scenario.rows),
       "--scan-rows must be from 1 to --rows"},
      {scenario.length < 1s, "--length must be at least 1s"},
      {scenario.fault_at >= scenario.length, "--fault-at must be within --length"},
      {scenario.floor && StrikesLeader(scenario.fault), "--floor has no leader for that --fault"},
      {scenario.fault != Fault::kNone && scenario.fault != Fault::kStepDown && !own_cluster,
       "only a cluster that the benchmark starts can be killed or paused: leave out --node"},
  };
  for (const auto& [made, message] : mistakes) {
    if (made) return Error{ErrorCode::kInvalid, message};
  }
  return kOk;
}

Task<Result<Results>> RunHarrowgate(Scenario scenario, Target target, Narrator narrator,
                                    std::function<Task<>()> alongside) {
  RaiseOpenFileLimit();
  Run run(scenario, std::move(target), narrator);
  CO_RETURN_IF_ERROR(co_await run.Prepare());
  co_await run.Offer(std::move(alongside));
  co_return co_await run.Finish();
}

Status Judge(const Results& results) {
  if (results.wrong_answers > 0) {
    return MakeError(ErrorCode::kCorrupt, "{} answers were wrong", results.wrong_answers);
  }
  if (!results.breakdowns.empty()) return Error{ErrorCode::kUnavailable, results.breakdowns[0]};
  return kOk;
}

}  // namespace varve::bench
