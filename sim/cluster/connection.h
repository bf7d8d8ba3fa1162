#pragma once

#include <memory>
#include <type_traits>

#include "session/session.h"
#include "sim/cluster/machine.h"

namespace varve::sim {

// A client's connection to a machine, served by a Session as the real server would serve it. Calls
// may be pipelined. If the process ends or was not serving, they fail with kUnknown. Destroying the
// connection hangs up.
class Connection {
 public:
  // After this share of the reads' replies, the server holds back the next reads for a moment, as
  // it does for a client that is slow to take replies, or when memory is tight.
  explicit Connection(Machine& machine, double hold_rate = 0);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  bool open() const;

  Future<Result<Receipt>> Submit(Command command);

  // Overlaps the read with those around it. The future is ready once the read has its result.
  Future<Status> Begin(std::shared_ptr<Read> read);

  // Runs `call` alone, which takes a Session& and returns a Task of some Result.
  template <typename Function>
  auto Call(Function call) {
    using Answer = decltype(call(std::declval<Session&>()).await_resume());
    auto reply = std::make_unique<Reply<Answer>>();
    Future<Answer> future = reply->promise.future();
    Send([call = std::move(call), reply = std::move(reply)](Server& server) mutable {
      return RunAlone(server,
                      [&](Session& session) { return Forward(call(session), std::move(reply)); });
    });
    return future;
  }

 private:
  struct Socket;
  struct Server;
  // Lives until its task ends.
  using Request = absl::AnyInvocable<Task<>(Server&)>;

  template <typename Answer>
  struct Reply {
    ~Reply() { promise.Set(Error{ErrorCode::kUnknown, "the connection was lost"}); }
    Promise<Answer> promise;
  };

  static Task<> Serve(std::shared_ptr<Socket> socket, double hold_rate, Gateway& gateway,
                      ReadBudget& budget);
  static Task<> ServeRequests(Socket& socket, Server& server, Gateway& gateway);
  static Task<> RunAlone(Server& server, absl::AnyInvocable<Task<>(Session&)> call);
  template <typename Awaitable, typename Answer>
  static Task<> Forward(Awaitable answer, std::unique_ptr<Reply<Answer>> reply) {
    reply->promise.Set(co_await answer);
  }
  void Send(Request request);

  Machine& machine_;
  // Owned by the serving end.
  std::weak_ptr<Socket> socket_;
};

}  // namespace varve::sim
