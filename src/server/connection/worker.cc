#include "server/connection/worker.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "server/connection/connection.h"

namespace varve::resp {
namespace {

// Far longer than a write takes, while there is a leader.
constexpr Duration kTimeForLastWrites = 850ms;
constexpr Duration kTimeForLastReplies = 150ms;
constexpr Duration kWarningInterval = 10s;
constexpr Duration kShedInterval = 2ms;

Counter evicted_connections("evicted_connections",
                            "Connections closed for holding memory, stalling, silence or no login");

}  // namespace

Worker::Worker(Service& service)
    : service_(service),
      gateway_(service.node, scans_),
      pauses_(service.node.freezes(), std::bind_front(&Worker::OnPause, this)) {
  scans_.Start("scans");
  service.clients.Add(tour_);
  tasks_.Spawn(Patrol());
  tasks_.Spawn(WatchMemory());
}

Worker::~Worker() { service_.connections -= connections_.size() + handshakes_.Clear(); }

void Worker::Adopt(Descriptor socket, Instant since) {
  if (!service_.options.tls) return Open(std::move(socket), since);
  // No request comes before the handshake, so none grows stale in the line.
  handshakes_.Join(std::move(socket), [this, since](Descriptor let_in, Duration waited) {
    if (let_in.valid()) return Open(std::move(let_in), since + waited);
    --service_.connections;
  });
}

void Worker::Open(Descriptor socket, Instant since) {
  pauses_.Check();
  auto owned = std::make_unique<Connection>(*this, std::move(socket));
  Connection* connection = owned.get();
  connections_[connection] = std::move(owned);
  const Duration wait = Elapsed(since, Now());
  const bool is_long = wait > kLongPause || since <= service_.node.freezes().long_noticed_at();
  if (is_long || wait > kLongWait) connection->OnPause(wait, is_long);
}

void Worker::Drain(Instant deadline, Promise<Done> done) {
  service_.connections -= handshakes_.Clear();
  if (connections_.empty()) done.Set({});
  drained_ = std::move(done);
  for (const auto& [connection, owner] : connections_) connection->Drain();
  tasks_.Spawn(EndDrain(deadline - kTimeForLastReplies));
}

// The last wait counts from this thread's waking, so that a busy one still sends its replies.
Task<> Worker::EndDrain(Instant answer_by) {
  co_await SleepUntil(answer_by - kTimeForLastWrites);
  for (const auto& [connection, owner] : connections_) connection->EndDrain();
  co_await SleepUntil(answer_by);
  for (const auto& [connection, owner] : connections_) connection->StopWaiting();
  co_await Sleep(kTimeForLastReplies);
  if (drained_) drained_->Set({});
}

void Worker::Destroy(Connection& connection) {
  connections_.erase(&connection);
  --service_.connections;
  if (drained_ && connections_.empty()) drained_->Set({});
}

void Worker::OnPause(Duration length, bool is_long) {
  for (const auto& [connection, owner] : connections_) connection->OnPause(length, is_long);
}

Task<> Worker::Patrol() {
  for (;;) {
    co_await Sleep(kInspectionInterval);
    InspectAll();
  }
}

// The largest holder may be on any thread, and the next largest on another.
Task<> Worker::WatchMemory() {
  for (;;) {
    const Future<Done> overflow = service_.overflow.Wait();
    for (; service_.memory.exceeded(); co_await Sleep(kShedInterval)) Shed();
    co_await overflow;
  }
}

void Worker::InspectAll() {
  pauses_.Check();
  for (auto next = connections_.begin(); next != connections_.end();) {
    Connection& connection = *(next++)->first;
    if (const std::string_view reason = connection.Inspect(); !reason.empty()) {
      Evict(connection, reason);
    }
  }
}

void Worker::Visit(const ClientList::Visitor& closes) {
  for (auto next = connections_.begin(); next != connections_.end();) {
    Connection& connection = *(next++)->first;
    if (closes(connection.client())) Destroy(connection);
  }
}

// Some connection holds more than an even share, though it may be another worker's.
void Worker::Shed() {
  const size_t even_share = service_.memory.limit() / std::max<size_t>(service_.connections, 1);
  std::vector<Connection*> holders;
  for (const auto& [connection, owner] : connections_) {
    if (connection->held_bytes() > even_share) holders.push_back(connection);
  }
  std::ranges::sort(holders, std::greater(), &Connection::held_bytes);
  for (Connection* holder : holders) {
    if (!service_.memory.exceeded() || !service_.memory.IsAmongLargest(holder->held_bytes())) break;
    Evict(*holder, "connections are over their memory limit, and it is among the largest");
  }
}

void Worker::Evict(Connection& connection, std::string_view reason) {
  evicted_connections.Add();
  if (Now() - last_warning_ > kWarningInterval) {
    last_warning_ = Now();
    spdlog::warn("closed the connection from {}: {}", connection.client().address, reason);
  }
  Destroy(connection);
}

}  // namespace varve::resp
