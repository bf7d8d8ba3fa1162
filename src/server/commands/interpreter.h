#pragma once

#include <list>
#include <memory>

#include <absl/functional/function_ref.h>

#include "server/commands/command.h"
#include "server/commands/read_ahead.h"
#include "server/commands/read_queue.h"

namespace varve::resp {

// Runs one connection's requests, and adds their replies to client().reply in order. Writes that
// need no read overlap, and point reads are gathered. Any other request runs alone. It does no I/O.
//
// LATEST point reads between two writes do not hold up the second. An empty commit is sent in their
// place, and they are made at its timestamp, which lies between those of the writes (W5).
class Interpreter {
 public:
  Interpreter(Service& service, Gateway& gateway, Callback on_progress)
      : client_(service, gateway, std::move(on_progress)) {}

  Client& client() { return client_; }
  const Client& client() const { return client_; }

  // Whether TryRun may be called.
  bool ready() const;
  bool idle() const { return !running_ && (writes_.empty() || placed_reads_due_); }
  // The memory held by writes in flight, queued commands and watches.
  size_t bytes() const;

  // False if the request must wait for the writes or the gathered reads before it. Otherwise it is
  // cleared when it is done with, which is before the next ready(). A stale one may not change
  // the cluster (W6).
  bool TryRun(Request& request, absl::FunctionRef<bool()> is_stale);

  // Gathered reads wait until the caller has no request to add to them, and calls RunReads.
  bool has_reads() const { return placed_reads_due_ || (writes_.empty() && !reads_.empty()); }
  // Answers one or more of them. Needs ready().
  void RunReads();

 private:
  struct WriteInFlight {
    Future<Result<Receipt>> verdict;
    Answer answer;
    size_t bytes;
    std::unique_ptr<ReadQueue> placed_reads;  // Set for an empty commit.
  };

  Result<const CommandSpec*> Admit(const Request& request,
                                   absl::FunctionRef<bool()> is_stale) const;
  Status CheckQueueable(const CommandSpec& spec, const Request& request) const;
  bool Queues(const CommandSpec& spec) const { return client_.multi && !spec.Has(kSkipsQueue); }
  ReadBudget::Reservation& reservation() { return client_.session.reservation(); }
  Call MakeCall(const Request& request);
  std::optional<PointRead> AsPointRead(const CommandSpec* spec, const Request& request);

  void Refuse(const Request& request, const Error& error);
  void FailSafe(const Request& request);
  void Enqueue(const CommandSpec& spec, Request& request);
  void Submit(Planner plan, const Request& request);
  void PlaceReads();
  void PopWrite();
  bool TryGather(const PointRead& read);
  Task<> CollectVerdicts();
  Task<> AnswerPlacedReads();
  Task<> AnswerReads();
  Task<> Run(const CommandSpec& spec, Request& request);
  Task<Status> RunInTransaction(const CommandSpec& spec, const Request& request);

  Client client_;
  bool running_ = false;
  bool collecting_ = false;
  bool placed_reads_due_ = false;  // Those of the first of `writes_`, which have their timestamp.
  std::list<WriteInFlight> writes_;
  size_t write_bytes_ = 0;
  ReadQueue reads_;
  ReadAhead ahead_;  // Empty if `reads_` is, and while writes are in flight.
  TaskScope tasks_;
};

}  // namespace varve::resp
