#pragma once

#include <list>

#include <absl/functional/function_ref.h>

#include "server/commands/command.h"
#include "server/commands/read_pool.h"
#include "server/commands/transactions/blind_exec.h"

namespace varve::resp {

// Runs one connection's requests, and adds their replies to client().reply in order. Reads, and
// writes and transactions that need no read, overlap. Any other request runs alone. It does no I/O.
class Interpreter {
 public:
  using IsStale = absl::FunctionRef<bool(const CommandSpec&)>;

  // After `on_progress`, call AddReplies.
  Interpreter(Service& service, Gateway& gateway, ReadPool& pool, Callback on_progress)
      : client_(service, gateway, std::move(on_progress)), pool_(pool) {}
  ~Interpreter();

  Client& client() { return client_; }
  const Client& client() const { return client_; }

  // Whether TryRun may be called.
  bool ready() const;
  // Whether every request has its reply.
  bool done() const {
    return !running_ && writes_.empty() && reads().empty() && unanswered_steps_ == 0;
  }
  // The same, or it goes on only once the client takes some replies.
  bool idle() const { return done() || (!running_ && reads().held_back()); }
  // Whether a request is using the session's reservation.
  bool holds_room() const { return running_ || reads().first_has_room(); }
  // The memory held by requests in flight, queued commands and watches.
  size_t bytes() const;

  // False if the request must wait for those before it. Otherwise it is cleared when it is done
  // with, which is before the next ready(). A stale one may not change the cluster (W6).
  bool TryRun(Request& request, IsStale is_stale);
  // Adds the replies that are known and have none missing before them.
  void AddReplies();

  // Learns which command it was that it refused for its number of arguments, before the name came.
  void OnRefusedName(Request& request);

  // Refuses a request, and keeps no memory for its reply. Needs idle(). Until AnswerTurnedAway has
  // added all such replies, TryRun must not be called.
  void TurnAway(Request& request);
  bool owes_refusals() const { return turned_away_ > 0; }
  // Adds one, unless an earlier reply is missing.
  bool AnswerTurnedAway();

 private:
  using AnyAnswer = std::variant<Answer, BlindReplies>;

  struct WriteInFlight {
    WriteInFlight(Session& session, Result<Commit> commit, const Begun& began,
                  std::shared_ptr<WrittenNumbers> numbers);

    Begun begun;
    Future<Result<Receipt>> verdict;
    AnyAnswer answer;
    Request excerpt;
    size_t bytes = 0;
    size_t unanswered_steps = 0;  // As the member of that name was when it began.
    uint64_t reads_before = 0;
  };

  Result<const CommandSpec*> Admit(const Request& request, IsStale is_stale) const;
  Status CheckQueueable(const CommandSpec& spec, const Request& request) const;
  bool Queues(const CommandSpec& spec) const { return client_.multi && !spec.Has(kSkipsQueue); }
  ReadBudget::Reservation& reservation() { return client_.session.reservation(); }
  ReadPipeline& reads() { return client_.session.reads(); }
  const ReadPipeline& reads() const { return client_.session.reads(); }
  Call MakeCall(const Request& request);

  void RunAlone(const Result<const CommandSpec*>& admitted, Request& request);
  void Refuse(const Request& request, const Error& error);
  void FailSafe(const Request& request);
  void Enqueue(const CommandSpec& spec, Request& request);
  Task<> Run(const CommandSpec& spec, Request& request);
  Task<Status> RunInTransaction(const CommandSpec& spec, const Request& request);

  void BeginWrite(const CommandSpec& spec, Request& request);
  // Takes MULTI, a command to queue or EXEC without waiting for earlier requests, if it can.
  bool TryOverlap(const CommandSpec& spec, Request& request);
  bool TryBlindExec(const CommandSpec& spec, const Request& request);
  void AnswerSteps(size_t count);
  void AddWrite(const CommandSpec& spec, const Request& request, Result<Commit> commit,
                AnyAnswer answer, size_t bytes);
  Task<> AwaitWrite();
  void AnswerWrite(const Result<Receipt>& verdict);

  void BeginRead(const CommandSpec& spec, Request& request);
  void AnswerRead(const ReadCall& read);
  Task<> AnswerReadSlowly(const ReadCall& read);
  void CountRead(const ReadCall& read);
  void PopRead();

  Client client_;
  RequestMeter meter_{client_};
  ReadPool& pool_;
  bool running_ = false;  // A request runs alone, or a long reply is being encoded.
  bool awaiting_write_ = false;
  std::list<WriteInFlight> writes_;
  // A MULTI and the commands queued since, whose replies come after all that is in flight.
  size_t unanswered_steps_ = 0;
  uint64_t turned_away_ = 0;
  uint64_t reads_answered_ = 0;
  size_t bytes_in_flight_ = 0;
  TaskScope tasks_;
};

}  // namespace varve::resp
