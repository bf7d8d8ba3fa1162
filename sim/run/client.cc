#include "sim/run/client.h"

#include <spdlog/spdlog.h>

namespace varve::sim {
namespace {

constexpr double kHoldRate = 0.03;

// A read that overlaps others, and tells its operation of its waits for memory.
class RecordedRead final : public Read {
 public:
  RecordedRead(const World& world, Operation& operation) : world_(world), operation_(operation) {}

 private:
  void OnWaitForRoom(bool over) override { operation_.restarted = over ? world_.now() : kForever; }

  const World& world_;
  Operation& operation_;
};

void PlanRead(const GetCall& call, Read& read) {
  read.when = call.when;
  read.query = Read::OfKeys{call.part};
  read.keys.assign(call.keys.begin(), call.keys.end());
}
void PlanRead(const RangeCall& call, Read& read) {
  read.when = call.when;
  read.query = call.query;
}
void PlanRead(const HistoryCall& call, Read& read) {
  read.query = Read::OfHistory{call.limit};
  read.keys = {call.key};
}

template <typename Answer>
Task<Result<Answer>> Collect(Future<Status> finished, std::shared_ptr<Read> read,
                             Operation& operation) {
  const Status status = co_await finished;
  operation.charged = read->charged;
  CO_RETURN_IF_ERROR(status);
  if constexpr (std::is_same_v<Answer, Entries>) {
    co_return std::move(read->found);
  } else {
    co_return std::get<Answer>(std::move(read->other));
  }
}

auto Ask(Session& session, const HashCall& call) { return session.Hash(call.when, call.range); }
auto Ask(Session& session, const ChangesCall& call) {
  return session.Changes(When::At(call.since), call.query, call.block);
}
auto Ask(Session& session, const CursorsCall& /*call*/) { return session.Cursors(); }
auto Ask(Session& session, const PinsCall& /*call*/) { return session.Pins(); }
auto Ask(Session& session, const CheckpointCall& /*call*/) { return session.Checkpoint(); }
auto Ask(Session& session, const StepDownCall& call) { return session.StepDown(call.successor); }

// One try of a request. If it finds no memory, its turn is the start of the next.
template <typename Call>
auto Try(Session& session, const Call& call, const World& world, Operation& operation)
    -> decltype(Ask(session, call)) {
  if (operation.restarted == kForever) operation.restarted = world.now();
  auto answer = co_await Ask(session, call);
  if (session.reservation().MustWait(answer)) operation.restarted = kForever;
  operation.charged = session.reservation().used();
  co_return answer;
}

template <typename Call>
auto Transmit(Connection& to, const Call& call, const World& world, Operation& operation) {
  if constexpr (requires(Read& read) { PlanRead(call, read); }) {
    const auto read = std::make_shared<RecordedRead>(world, operation);
    PlanRead(call, *read);
    return Collect<decltype(call.answer)>(to.Begin(read), read, operation);
  } else if constexpr (std::is_same_v<Call, CommitCall>) {
    return to.Submit(call.write->commit);
  } else if constexpr (std::is_same_v<Call, AdminCall>) {
    return to.Submit(call.command);
  } else {
    return to.Call([&](Session& session) {
      return session.reservation().Run([&] { return Try(session, call, world, operation); });
    });
  }
}

}  // namespace

Client::Client(Stage& stage) : stage_(stage) { MoveAnywhere(); }

void Client::MoveTo(Machine& machine) {
  machine_ = &machine;
  connection_id_.reset();
  connected_at_ = stage_.world().now();
  connections_.push_back(std::make_unique<Connection>(machine, kHoldRate));
}

void Client::HangUp() {
  stage_.Note(Harm::kHungUp, "", 0s);
  connections_.clear();
  MoveAnywhere();
}

Task<const Operation*> Client::Ask(Call call) {
  if (!connected() || random_.Chance(0.3)) MoveAnywhere();
  const Operation* operation =
      co_await Send(std::move(call)).OrAt(Now() + random_.Spread(200ms, 8s), nullptr);
  if (operation == nullptr) MoveAnywhere();
  co_return operation;
}

Write& Client::Prepare(Commit commit, bool harmless) {
  std::deque<Write>& writes = stage_.history.writes;
  const std::string marker = harmless ? "" : fmt::format("{}{:05}", kMarkerPrefix, writes.size());
  if (!harmless) commit.ops.push_back({OpKind::kPut, marker});
  return writes.emplace_back(Write{std::move(commit), marker});
}

Future<const Operation*> Client::Send(Call call) {
  std::deque<Operation>& operations = stage_.history.operations;
  connection_id_ = connection_id_.value_or(operations.size());
  Operation& operation = operations.emplace_back(
      Operation{std::move(call), *connection_id_, machine_->name(), stage_.world().now()});
  operation.connected = connected_at_;
  if (const auto* copy = operation.As<CommitCall>()) copy->write->copies.push_back(&operation);
  const Promise<const Operation*> done;
  std::visit([&](auto& held) { calls_.Spawn(Record(operation, held, done)); }, operation.call);
  return done.future();
}

template <typename T>
Task<> Client::Record(Operation& operation, T& call, Promise<const Operation*> done) {
  auto answer = co_await Transmit(*connections_.back(), call, stage_.world(), operation);
  operation.answered = stage_.world().now();
  if (answer.ok()) {
    call.answer = *std::move(answer);
  } else {
    operation.error = answer.error();
  }
  if (spdlog::should_log(spdlog::level::debug)) spdlog::debug("{}", Describe(operation));
  done.Set(&operation);
}

}  // namespace varve::sim
