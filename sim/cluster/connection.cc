#include "sim/cluster/connection.h"

#include <vector>

namespace varve::sim {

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
    // The real server refuses these above its sessions (W6).
    const bool stale =
        Now() - sent > kLongPause || sent <= machine.node().freezes().long_noticed_at();
    Future<Result<Receipt>> receipt =
        stale ? Future<Result<Receipt>>::Ready(
                    Error{ErrorCode::kLagging, "the write waited through a long pause"})
              : session.Submit(std::move(command));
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
