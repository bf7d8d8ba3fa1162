#include "sim/cluster/connection.h"

#include <vector>

namespace varve::sim {
namespace {

// The real server refuses these writes above its sessions (W6).
Status CheckFresh(const Machine& machine, Instant sent) {
  const bool paused = Now() - sent > kLongPause && sent <= machine.process().long_pause_ended_at();
  if (paused || sent <= machine.node().freezes().long_noticed_at()) {
    return Error{ErrorCode::kLagging, "the write waited through a long pause"};
  }
  if (Now() - sent > kTransferTimeout) {
    return Error{ErrorCode::kLagging, "the write waited too long behind other requests"};
  }
  return kOk;
}

}  // namespace

struct Connection::Socket {
  std::vector<Request> requests;
  Signal readable;
  Promise<Done> hung_up;
};

Connection::Connection(Machine& machine) : machine_(machine) {
  if (!machine.serving()) return;
  auto socket = std::make_shared<Socket>();
  socket_ = socket;
  machine.Serve(std::bind_front(&Connection::Serve, socket));
}

Connection::~Connection() {
  if (const auto socket = socket_.lock()) socket->hung_up.Set({});
}

bool Connection::open() const { return !socket_.expired(); }

void Connection::Send(Request request) {
  const auto socket = socket_.lock();
  if (!socket) return;
  socket->requests.push_back(std::move(request));
  socket->readable.Notify();
}

Future<Result<Receipt>> Connection::Submit(Command command) {
  auto reply = std::make_unique<Reply<Result<Receipt>>>();
  Future<Result<Receipt>> future = reply->promise.future();
  Send([command = std::move(command), reply = std::move(reply), &machine = machine_,
        sent = machine_.process().Now()](Session& session, TaskScope& writes) mutable {
    const Status fresh = CheckFresh(machine, sent);
    Future<Result<Receipt>> receipt = fresh.ok() ? session.Submit(std::move(command))
                                                 : Future<Result<Receipt>>::Ready(fresh.error());
    return Overlap(writes, Forward(std::move(receipt), std::move(reply)));
  });
  return future;
}

Task<> Connection::Overlap(TaskScope& scope, Task<> task) {
  scope.Spawn(std::move(task));
  co_return;
}

Task<> Connection::Serve(std::shared_ptr<Socket> socket, Gateway& gateway, ReadBudget& budget) {
  Session session(gateway, budget);
  TaskScope scope;
  scope.Spawn(ServeRequests(*socket, session));
  co_await socket->hung_up.future();
}

Task<> Connection::ServeRequests(Socket& socket, Session& session) {
  TaskScope writes;
  while (true) {
    if (socket.requests.empty()) session.patience().Reset();
    while (socket.requests.empty()) co_await socket.readable.Wait();
    session.MarkArrival();
    for (Request& request : std::exchange(socket.requests, {})) {
      co_await request(session, writes);
      session.reservation().Release();
    }
  }
}

}  // namespace varve::sim
