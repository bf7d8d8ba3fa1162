#pragma once

#include <string_view>

#include "base/prefetch.h"
#include "net/stream.h"
#include "server/commands/interpreter.h"
#include "server/resp/request_parser.h"
#include "session/late_write_guard.h"

namespace varve::resp {

class Worker;

// One client's socket. It feeds the interpreter as fast as that and the client allow, and accounts
// for the memory in between. It asks its worker to destroy it when the stream closes.
class Connection final : private Stream::Handler {
 public:
  Connection(Worker& worker, Descriptor socket);
  // The share goes before the interpreter, whose end may let in a read that needs its room.
  ~Connection() override { share_.Set(0); }

  // After a pause, or a wait to be accepted. If it was long, no request that may have been sent
  // during it changes the cluster (W6).
  void OnPause(Duration length, bool is_long);
  // Answers what the client has already sent, and closes.
  void Drain();
  // Near the end of a drain: starts no more writes, and waits for no transaction.
  void EndDrain();
  // At its end: answers the writes that have no verdict.
  void StopWaiting() { interpreter_.client().session.StopWaiting(); }

  const Client& client() const { return interpreter_.client(); }
  size_t held_bytes() const { return share_.bytes(); }
  // Call every kInspectionInterval. Says why the connection should be closed, or is empty.
  std::string_view Inspect();

 private:
  static constexpr uint64_t kOpenEnded = UINT64_MAX;

  void OnReadable() const override { Prefetch(this, sizeof(*this)); }
  void OnData(std::string_view bytes) override;
  void OnDrained() override;
  bool OnEndOfInput() override;
  void OnHangUp(Duration quiet) override;
  void OnClose(const Error& reason) override;

  // Runs requests from `input_`, and then from `fresh`, whose remainder it keeps.
  void Pump(std::string_view fresh = {});
  void RunRequests(std::string_view& fresh);
  // Parses some input, or hands over a parsed request, and adds to `work`. False if it cannot.
  bool TakeInput(std::string_view& fresh, size_t& work);
  bool MayTakeInput() const;
  void SendReplies();
  size_t ParseSome(std::string_view& fresh);
  void Settle();
  void Account();
  // Holds back or abandons the writes, if the guard now says so.
  void HeedGuard();
  void NoteIfSocketDrained();
  Task<> PumpNextTurn();
  Task<> HoldWrites();
  Task<> WatchPatience();
  Task<> Finish();

  bool replies_backed_up() const;
  bool crowds_others() const;
  bool caught_up() const;
  bool in_transaction() const;
  LateWriteGuard::Input progress(size_t unread) const;
  bool past_last_request() const;
  bool IsStale(const CommandSpec& spec);
  void WatchBacklog();
  void NoteCut();
  // False if the connection should be reset.
  bool WatchSilence();
  void OutliveCuts();

  Worker& worker_;
  MemoryBudget::Share share_;
  Stream stream_;
  WriteQueue input_;  // Received, and not yet parsed.
  RequestParser parser_;
  RequestParser::Outcome parsed_ = RequestParser::Outcome::kIncomplete;  // And not yet run.
  Interpreter interpreter_;
  LateWriteGuard guard_;

  // Offsets in the client's stream of bytes.
  uint64_t received_ = 0;
  uint64_t consumed_ = 0;
  uint64_t request_start_ = 0;
  uint64_t command_start_ = 0;  // The same, or that of its transaction's MULTI.
  uint64_t serve_before_ = kOpenEnded;

  bool pumping_ = false;
  bool yielding_ = false;
  bool has_turn_ = false;
  bool awaiting_reader_ = false;
  bool deadlocked_ = false;  // The client reads nothing until it has sent more than can be held.
  bool draining_ = false;
  bool input_ended_ = false;
  bool close_in_doubt_ = false;  // Whether the client still waits for its replies.
  bool finished_ = false;

  bool silent_ = false;  // At the last look. Each cut is counted once.
  bool outlives_cuts_ = false;
  // A connection that was cut off has until then to come to its last request.
  std::optional<Instant> spared_until_;

  // For Inspect.
  uint64_t last_activity_ = 0;
  bool delivering_ = false;  // Some replies may not have reached the client's machine.
  int seconds_still_ = 0;
  int seconds_logged_out_ = 0;

  TaskScope tasks_;
};

}  // namespace varve::resp
