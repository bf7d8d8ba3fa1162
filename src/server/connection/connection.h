#pragma once

#include <string_view>

#include "base/prefetch.h"
#include "net/stream.h"
#include "server/commands/interpreter.h"
#include "server/resp/request_parser.h"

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

  std::string address() const { return stream_.RemoteAddress(); }
  size_t held_bytes() const { return share_.bytes(); }
  // Call every kInspectionInterval. Says why the connection should be closed, or is empty.
  std::string_view Inspect();

 private:
  static constexpr uint64_t kOpenEnded = UINT64_MAX;

  struct Arrival {
    Instant by;
    uint64_t bytes;
  };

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
  // Until the socket has been drained once, what arrives may not change the cluster.
  void DistrustInput();
  void NoteIfSocketDrained();
  Task<> PumpNextTurn();
  Task<> AwaitLateClose();
  Task<> AbandonSoon();
  Task<> Finish();

  bool replies_backed_up() const;
  bool crowds_others() const;
  bool caught_up() const;
  bool in_transaction() const;
  // Whether the socket may be empty only because the rest of some stale input is on its way.
  bool awaits_stale_input() const;
  // Past what the client's machine can be holding. A quick sender never lets the socket drain.
  uint64_t end_of_held_input() const;
  bool past_last_request() const;
  bool IsStale(const CommandSpec& spec);
  void WatchBacklog();
  void NoteCut();
  // The next input may be a resend, with the close of a client that gave up behind it.
  void SuspectCut();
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

  // Offsets in the client's stream of bytes.
  uint64_t received_ = 0;
  uint64_t consumed_ = 0;
  uint64_t request_start_ = 0;
  uint64_t command_start_ = 0;  // The same, or that of its transaction's MULTI.
  uint64_t stale_before_ = 0;
  uint64_t stale_limit_ = 0;
  uint64_t overdue_before_ = 0;  // Stale only for a write that may carry a token.
  uint64_t serve_before_ = kOpenEnded;

  // Since then some request has been running, and no reply has been sent.
  std::optional<Instant> unanswered_since_;
  bool pumping_ = false;
  bool yielding_ = false;
  bool has_turn_ = false;
  bool awaiting_reader_ = false;
  bool deadlocked_ = false;  // The client reads nothing until it has sent more than can be held.
  bool draining_ = false;
  bool input_ended_ = false;
  bool finished_ = false;

  // Until then, input and a close may be what a cut or a pause held up.
  Instant doubted_until_ = kLongAgo;
  Instant resent_by_ = kLongAgo;  // No input ends that doubt sooner.
  Instant hold_ends_ = kLongAgo;  // Of AwaitLateClose.
  bool was_cut_ = false;          // Or may have been, and no input has come since.
  bool input_stuck_ = false;      // Behind a full window, or a cut that was seen. Not just feared.
  bool silent_ = false;           // At the last look. Each cut is counted once.
  bool outlives_cuts_ = false;
  // A connection that was cut off has until then to come to its last request.
  std::optional<Instant> spared_until_;

  // For Inspect.
  uint64_t last_activity_ = 0;
  // How much input had reached the machine at each recent look, while some of it has yet to run.
  std::vector<Arrival> arrivals_;
  uint64_t last_to_run_ = 0;
  Instant moved_at_ = Now();
  bool delivering_ = false;  // Some replies may not have reached the client's machine.
  int seconds_still_ = 0;
  int seconds_logged_out_ = 0;

  TaskScope tasks_;
};

}  // namespace varve::resp
