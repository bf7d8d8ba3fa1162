#include "sim/cluster/machine.h"

#include <spdlog/spdlog.h>

#include "cache/pieces/unit_guard.h"
#include "catalog/identity.h"
#include "custody/owned_store.h"
#include "table/read_ahead_pool.h"

namespace varve::sim {
namespace {

Task<> ExpectNoLoss(OwnedStore& store) {
  const Error loss = co_await store.AwaitLoss();
  INVARIANT(false, loss.message);
}

Task<> NoteIn(OwnedStore& store, LogPosition& applied, LogPosition position) {
  applied = position;
  store.Note(position);
  co_return;
}

// A machine runs one process at a time, so that one has the lock.
class SimLedger : public Ledger {
 public:
  explicit SimLedger(std::map<ProcessId, Ended>& entries) : entries_(entries) {}

  Future<Status> Enter(ProcessId self) override {
    entries_[self] = Ended::kCertainly;
    return Future<Status>::Ready(kOk);
  }
  Future<Ended> HasEnded(ProcessId process) override {
    return Future<Ended>::Ready(entries_.contains(process) ? entries_[process] : Ended::kUnknown);
  }

 private:
  std::map<ProcessId, Ended>& entries_;
};

}  // namespace

// What one process owns.
struct Machine::Run {
  explicit Run(size_t buffer_bytes) : buffers(buffer_bytes) {}

  MemoryBudget buffers;
  ReadBudget reads{buffers};
  Executor* serving = nullptr;
  Executor* scans = nullptr;
  std::unique_ptr<Store> store;
  std::unique_ptr<Store> watched_store;
  std::unique_ptr<OwnedStore> watch;
  LogPosition applied;
  std::unique_ptr<Transport> transport;
  std::shared_ptr<SimDisk> disk;
  std::unique_ptr<Cache> cache;
  std::unique_ptr<ReadAheadPool> read_ahead;
  std::unique_ptr<Ledger> ledger;
  std::unique_ptr<SeatLog> seat_log;
  std::unique_ptr<Node> node;
  std::unique_ptr<Gateway> gateway;
  TaskScope protocol_tasks;
  TaskScope connections;
};

Machine::Machine(Deployment& deployment, std::string name, NodeOptions options)
    : deployment_(deployment), name_(std::move(name)), options_(std::move(options)) {}

Machine::~Machine() { Kill(); }

void Machine::BootFromDiskOf(const Machine& owner) {
  ledger_ = std::map(owner.ledger_);
  for (auto& [process, ended] : ledger_) ended = Ended::kProbably;
}

bool Machine::serving() const { return run_ && run_->gateway; }

Node& Machine::node() const {
  INVARIANT(serving(), "only a machine that is serving has a node");
  return *run_->node;
}

LogPosition Machine::applied() const { return run_->applied; }

SimDisk& Machine::disk() const {
  INVARIANT(running() && run_->disk, "only a process with a disk cache has a disk");
  return *run_->disk;
}

void Machine::Start() {
  INVARIANT(!running(), "a machine runs one process at a time");
  process_ = &deployment_.world().AddProcess(name_, options_.clock);
  Executor& protocol = process_->executor();
  const Executor::Enter enter(protocol);
  const auto thread = [&] {
    return options_.separate_threads ? &process_->AddExecutor() : &protocol;
  };
  const ClusterId cluster = deployment_.cluster_id();
  run_ = std::make_shared<Run>(options_.buffer_bytes);
  Run& run = *run_;
  run.serving = thread();
  run.scans = thread();
  run.store = deployment_.store().Connect(*process_);
  run.watched_store = deployment_.store().Connect(*process_, TappedStore::User::kWatch);
  run.watch = std::make_unique<OwnedStore>(*run.watched_store, kIdentityName, cluster);
  if (options_.watches_store) run.protocol_tasks.Spawn(ExpectNoLoss(*run.watch));
  Executor* const proofs = thread();
  run.transport = deployment_.network().Listen(*process_, proofs);
  if (options_.disk_bytes > 0) run.disk = std::make_shared<SimDisk>(options_.disk_bytes);
  run.cache = Cache::Over(*run.store, cluster,
                          {.memory_bytes = options_.cache_bytes,
                           .disk_unit_bytes = options_.disk_unit_bytes,
                           .peers = {run.transport.get(), &protocol, name_},
                           .tuning = options_.copies},
                          run.disk ? GuardAgainstHangs(run.disk, options_.copies) : nullptr);
  const auto host_clock = [&outside = deployment_.outside()] {
    return std::optional(outside.WallTime());
  };
  run.read_ahead = std::make_unique<ReadAheadPool>(options_.cache_bytes);
  const Storage storage{.store = run.store.get(),
                        .cache = run.cache.get(),
                        .cluster = cluster,
                        .tuning = options_.storage,
                        .read_ahead = run.read_ahead.get()};
  if (options_.has_ledger) run.ledger = std::make_unique<SimLedger>(ledger_);
  if (options_.has_seat_log) run.seat_log = std::make_unique<SeatLog>(seat_drive_.Open(), cluster);
  run.node = std::make_unique<Node>(
      NodeEnvironment{
          .storage = storage,
          .transport = run.transport.get(),
          .protocol = &protocol,
          .proofs = proofs,
          .background = thread(),
          .flush = thread(),
          .compaction = thread(),
          .compressors = {thread(), thread()},
          .ledger = run.ledger.get(),
          .seat_log = run.seat_log.get(),
          .host_clock = options_.host_clock ? host_clock : HostClock(),
          .trust_clock = options_.trust_clock,
          .trust_host_clock = options_.trust_host_clock,
          .store_answers = [&run] { return run.watch->answers(); },
          .on_light_work = [this,
                            &run](bool light) { process_->RideOn(light ? run.serving : nullptr); },
          .on_fatal =
              [this](const Error& error) {
                if (options_.may_meet_lost_tail && error.code == ErrorCode::kCorrupt) {
                  return ExitSoon(/*start_again=*/true);
                }
                INVARIANT(options_.may_meet_newer_format && error.code == ErrorCode::kInvalid,
                          error.message);
              }},
      Member{.name = name_,
             .client_address = name_,
             .peer_address = name_,
             .may_lead = options_.may_lead,
             .zone = options_.zone},
      options_.tuning);
  protocol.Post([this, &run] { run.protocol_tasks.Spawn(Boot(run)); });
}

Task<> Machine::Boot(Run& run) {
  if (run.seat_log) {
    const Status loaded = co_await run.seat_log->Load();
    INVARIANT(loaded.ok(), "no simulated disk is another cluster's");
  }
  if (const Status started = co_await run.node->Start(); !started.ok()) {
    spdlog::info("failed to start: {}", started.error());
    co_await Sleep(200ms);
    ExitSoon(/*start_again=*/true);
    co_return;
  }
  if (options_.watches_store) {
    run.node->Inform(std::bind_front(NoteIn, std::ref(*run.watch), std::ref(run.applied)));
  }
  run.serving->Post([&run] { run.gateway = std::make_unique<Gateway>(*run.node, *run.scans); });
}

void Machine::Terminate() {
  if (!serving()) return Kill();
  process_->executor().Post([this] { run_->protocol_tasks.Spawn(RetireAndExit(*run_)); });
}

Task<> Machine::RetireAndExit(Run& run) {
  co_await run.node->Retire();
  ExitSoon(/*start_again=*/false);
}

void Machine::ExitSoon(bool start_again) {
  deployment_.outside().executor().Post([this, run = std::weak_ptr(run_), start_again] {
    if (run.expired()) return;
    Kill();
    if (start_again) Start();
  });
}

// Follows the order that Node asks for, but all in one instant, so that nothing is finished.
void Machine::Kill() {
  if (!running()) return;
  {
    const Executor::Enter enter(*run_->serving);
    run_->connections.Cancel();
    run_->gateway.reset();
  }
  const Executor::Enter enter(process_->executor());
  run_->protocol_tasks.Cancel();
  run_->node->Stop();
  process_->Crash();
  run_.reset();
}

void Machine::StepWallClock(Duration step) {
  options_.clock.wall_offset += step;
  if (running()) process_->StepWallClock(step);
}

void Machine::Serve(absl::AnyInvocable<Task<>(Gateway&, ReadBudget&)> connection) {
  INVARIANT(serving(), "only a machine that is serving takes connections");
  run_->serving->Post([&run = *run_, connection = std::move(connection)]() mutable {
    run.connections.Spawn(connection(*run.gateway, run.reads));
  });
}

}  // namespace varve::sim
