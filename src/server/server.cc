#include "server/server.h"

#include "base/async.h"
#include "server/connection/acceptor.h"
#include "server/connection/worker.h"

namespace varve {
namespace {

// Calls `function` on the loop, with a promise to set when its work is done.
template <typename Function>
Future<Done> Begin(EventLoop& loop, Function function) {
  const Promise<Done> done;
  loop.Post([function = std::move(function), done] { function(done); });
  return done.future();
}

template <typename T>
Future<Done> DestroyOn(EventLoop& loop, std::unique_ptr<T>& owner) {
  return Begin(loop, [&owner](const Promise<Done>& done) {
    owner.reset();
    done.Set({});
  });
}

}  // namespace

Server::Server(Node& node, const Cache& cache, const std::vector<EventLoop*>& loops,
               std::unique_ptr<Listener> listener, ServerOptions options)
    : service_{node, cache, std::move(options), listener->address().port},
      loops_(loops),
      workers_(loops.size()) {
  for (size_t i = 0; i < loops_.size(); ++i) {
    loops_[i]->Post([this, i] { workers_[i] = std::make_unique<resp::Worker>(service_); });
  }
  loops_.front()->Post([this, listener = std::move(listener)]() mutable {
    acceptor_ = std::make_unique<resp::Acceptor>(service_, std::move(listener),
                                                 std::bind_front(&Server::Assign, this));
    marking_ = std::make_unique<TaskScope>();
    marking_->Spawn(service_.load.KeepMarking());
  });
}

Server::~Server() = default;

void Server::Assign(Descriptor socket, Instant since) {
  const size_t index = assigned_++ % loops_.size();
  loops_[index]->Post([this, index, since, socket = std::move(socket)]() mutable {
    workers_[index]->Adopt(std::move(socket), since);
  });
}

Task<> Server::Drain(Duration patience) {
  const Instant deadline = Now() + patience;
  co_await DestroyOn(*loops_.front(), acceptor_);
  std::vector<Future<Done>> drains;
  drains.reserve(loops_.size());
  for (size_t i = 0; i < loops_.size(); ++i) {
    drains.push_back(Begin(*loops_[i], [this, i, deadline](const Promise<Done>& done) {
      workers_[i]->Drain(deadline, done);
    }));
  }
  for (const Future<Done>& drain : drains) co_await drain;
}

Task<> Server::Stop() {
  co_await DestroyOn(*loops_.front(), marking_);
  co_await DestroyOn(*loops_.front(), acceptor_);
  for (size_t i = 0; i < loops_.size(); ++i) co_await DestroyOn(*loops_[i], workers_[i]);
}

}  // namespace varve
