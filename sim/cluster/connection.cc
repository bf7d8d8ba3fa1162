#include "sim/cluster/connection.h"

#include <deque>
#include <vector>

#include "session/late_write_guard.h"
#include "sim/world/random.h"

namespace varve::sim {

// The real server's guard decides which writes are stale (W6). Each request counts as one byte. No
// input is held up on its way here and no client closes its half, so writes are not held for that.
struct Connection::Socket {
  explicit Socket(const Machine& server) : machine(server), thawed_at(LastThaw()) {}

  Instant LastThaw() const {
    return std::max(machine.process().long_pause_ended_at(),
                    machine.node().freezes().long_noticed_at());
  }
  LateWriteGuard::Input progress() const { return {started, started, received}; }

  // Call before each request arrives or runs.
  void NoticePause() {
    if (const Instant thaw = LastThaw(); std::exchange(thawed_at, thaw) != thaw) {
      guard.OnPause(thaw, kLongPause, /*is_long=*/true, progress());
      guard.OnSocketEmpty(received);
    }
  }

  Task<> Inspect() {
    for (;;) {
      co_await Sleep(kInspectionInterval);
      guard.OnInspection(Now(), progress(), /*busy=*/true);
      guard.OnSocketEmpty(received);
    }
  }

  // For the request whose turn it is.
  Status CheckFresh(Instant sent) {
    NoticePause();
    if (!guard.IsStale(started, started, /*takes_token=*/true)) return kOk;
    return Error{ErrorCode::kLagging, sent <= thawed_at
                                          ? "the write waited through a long pause"
                                          : "the write waited too long behind other requests"};
  }

  const Machine& machine;
  Instant thawed_at;
  LateWriteGuard guard;
  uint64_t received = 0;
  uint64_t started = 0;
  std::vector<Request> requests;
  Signal readable;
  Promise<Done> hung_up;
};

struct Connection::Server {
  Server(Gateway& gateway, ReadBudget& budget, double hold_rate)
      : session(gateway, budget, [this] { Answer(); }), hold_rate(hold_rate) {}
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server() {
    tasks.Cancel();
    while (!session.reads().empty()) session.reads().Pop().Clear();
  }

  void Answer() {
    for (; session.reads().finished() != nullptr; reads.pop_front()) {
      reads.front().second->promise.Set(session.reads().Pop().status);
      session.reservation().Release();
      if (hold_rate > 0 && hold.empty()) hold.Spawn(MaybeHoldReads());
    }
    progress.Notify();
  }

  // It is too short to count against the time limit, or to need an excuse.
  Task<> MaybeHoldReads() {
    Random random(Executor::Current().Random());
    if (!random.Chance(hold_rate)) co_return;
    session.reads().Allow(0);
    co_await Sleep(random.Spread(10us, 100ms));
    session.reads().Allow(random.OneOf<size_t>({1, ReadPipeline::kMostOpen}));
  }

  Session session;
  double hold_rate;
  std::deque<std::pair<std::shared_ptr<Read>, std::unique_ptr<Reply<Status>>>> reads;
  Signal progress;
  TaskScope hold;
  TaskScope tasks;
};

Connection::Connection(Machine& machine, double hold_rate) : machine_(machine) {
  if (!machine.serving()) return;
  auto socket = std::make_shared<Socket>(machine);
  socket_ = socket;
  machine.Serve(std::bind_front(&Connection::Serve, socket, hold_rate));
}

Connection::~Connection() {
  if (const auto socket = socket_.lock()) socket->hung_up.Set({});
}

bool Connection::open() const { return !socket_.expired(); }

void Connection::Send(Request request) {
  const auto socket = socket_.lock();
  if (!socket) return;
  socket->NoticePause();
  ++socket->received;
  socket->requests.push_back(std::move(request));
  socket->readable.Notify();
}

Future<Result<Receipt>> Connection::Submit(Command command) {
  auto reply = std::make_unique<Reply<Result<Receipt>>>();
  Future<Result<Receipt>> future = reply->promise.future();
  // NOLINTNEXTLINE(*-avoid-capturing-lambda-coroutines): a request outlives its task.
  Send([command = std::move(command), reply = std::move(reply), socket = socket_.lock().get(),
        sent = machine_.process().Now()](Server& server) mutable -> Task<> {
    Session& session = server.session;
    while (!session.reads().LetsWriteGo()) co_await server.progress.Wait();
    const Status fresh = socket->CheckFresh(sent);
    Future<Result<Receipt>> receipt = fresh.ok() ? session.Submit(std::move(command))
                                                 : Future<Result<Receipt>>::Ready(fresh.error());
    server.tasks.Spawn(Forward(std::move(receipt), std::move(reply)));
  });
  return future;
}

Future<Status> Connection::Begin(std::shared_ptr<Read> read) {
  auto reply = std::make_unique<Reply<Status>>();
  Future<Status> future = reply->promise.future();
  // NOLINTNEXTLINE(*-avoid-capturing-lambda-coroutines): the same.
  Send([read = std::move(read), reply = std::move(reply)](Server& server) mutable -> Task<> {
    server.reads.emplace_back(read, std::move(reply));
    server.session.Begin(*read);
    co_return;
  });
  return future;
}

Task<> Connection::RunAlone(Server& server, absl::AnyInvocable<Task<>(Session&)> call) {
  while (!server.session.reads().empty()) co_await server.progress.Wait();
  co_await call(server.session);
  server.session.reservation().Release();
}

Task<> Connection::Serve(std::shared_ptr<Socket> socket, double hold_rate, Gateway& gateway,
                         ReadBudget& budget) {
  Server server(gateway, budget, hold_rate);
  server.tasks.Spawn(ServeRequests(*socket, server, gateway));
  co_await socket->hung_up.future();
}

Task<> Connection::ServeRequests(Socket& socket, Server& server, Gateway& gateway) {
  Session& session = server.session;
  while (true) {
    const bool none_left = socket.requests.empty();
    while (socket.requests.empty()) co_await socket.readable.Wait();
    if (none_left && session.reads().empty()) session.patience().Reset();
    session.MarkArrival();
    TaskScope inspecting;
    inspecting.Spawn(socket.Inspect());
    for (Request& request : std::exchange(socket.requests, {})) {
      co_await request(server);
      ++socket.started;
    }
    gateway.VisitIfMany();
  }
}

}  // namespace varve::sim
