#pragma once

#include <optional>
#include <vector>

#include "base/types.h"

namespace varve {

// A client that only has no more to send closes its half at once. One that closes after this long
// with no traffic may have run out of patience.
inline constexpr Duration kLeastPatience = 100ms;

// A client that closes after waiting this long for a reply has timed out.
inline constexpr Duration kLongWait = 500ms;

// In a pause of this length a client may have given up.
inline constexpr Duration kShortPause = 1s;

// Guesses which of one connection's writes its client has given up on (W6). A request without
// NOTAFTER does not say when it was sent, so the only signs are pauses of the node, cuts, backlogs
// and the moment of a close. No rule can be exact (journal/late-writes.md), so add none.
//
// It does no I/O and reads no clock. Its owner reports events in order, and acts on its answers.
class LateWriteGuard {
 public:
  // While writes are held, call OnHoldLook this often. A close follows the last of the input that
  // was held up within a round trip and a delayed acknowledgement.
  static constexpr Duration kLateCloseTime = 250ms;
  // The most input that a client's machine can be holding.
  static constexpr size_t kMostHeldBytes = 8 * kMiB;

  // How far the client's stream of bytes has got.
  struct Input {
    uint64_t started = 0;   // The offset of the first request that has yet to run.
    uint64_t parsed = 0;    // The same, plus what has been parsed of it if it is incomplete.
    uint64_t received = 0;  // Read from the socket.
    size_t unread = 0;      // Still in the socket. Under TLS this counts too many.
    bool ended = false;
  };

  // What is known of a client's close, of the whole connection or of its own half.
  struct Close {
    Duration quiet{};              // With no traffic either way before it.
    bool encrypted = false;        // After a pause, TLS's goodbye hides that quiet.
    bool just_resumed = false;     // The node was not running a moment ago.
    bool requests_unread = false;  // Though the node was ready to read them.
  };

  // The node has stood still for over kLongWait, or the connection has waited as long to be
  // accepted. If `is_long`, no request that may have been sent meanwhile changes the cluster.
  void OnPause(Instant now, Duration length, bool is_long, const Input& input);
  // The client's machine has missed a probe.
  void OnCut(Instant now);
  // It answered one `silence` ago, and has missed none since.
  void OnHeard(Instant now, Duration silence);
  void OnInput(Instant now, uint64_t received);
  // Needed only while awaits_empty_socket.
  void OnSocketEmpty(uint64_t received);
  void OnHoldLook(Instant now, const Input& input);
  // Call every kInspectionInterval. `busy` says whether input would have to wait for its turn.
  void OnInspection(Instant now, const Input& input, bool busy);
  void OnRequestRunning(Instant now) { unanswered_since_ = unanswered_since_.value_or(now); }
  void OnReply() { unanswered_since_.reset(); }
  void OnClose(Instant now, const Close& close);

  // Whether to refuse the write at `request_start`, whose MULTI, if any, is at `command_start`.
  bool IsStale(uint64_t command_start, uint64_t request_start, bool takes_token) const;
  // Writes wait, and input is read ahead, in case a close is on its way.
  bool holds_writes() const { return hold_.has_value(); }
  // Every request waits: the socket may be empty only because more stale input is on its way, and
  // a request that followed a reply would be taken for part of that.
  bool holds_requests() const { return hold_ && input_stuck_ && stale_before_ == kOpenEnded; }
  // If not, OnInspection ignores `unread` unless the connection is busy.
  bool has_backlog() const { return !arrivals_.empty(); }
  bool awaits_empty_socket(uint64_t received) const;
  // The client has closed, and either waits for its replies or has timed out. Its writes go on
  // until the node meets a fault.
  bool may_have_given_up() const { return may_have_given_up_; }
  // From then on none of its writes may leave for the leader. Only an event can move it.
  Instant gives_up_at() const;

 private:
  static constexpr uint64_t kOpenEnded = UINT64_MAX;

  struct Hold {
    Instant ends;
    uint64_t received = 0;  // At the last look.
  };
  // A pause after which the client's machine has not yet been heard from.
  struct HiddenCut {
    Instant from;  // It was last heard from then.
    Instant resent_by;
  };
  struct Arrival {
    Instant by;
    uint64_t bytes = 0;
  };

  void HoldWrites(Instant now, uint64_t received);
  void DistrustInput(const Input& input);
  bool expects_resend(Instant now) const;

  // Offsets in the client's stream of bytes.
  uint64_t stale_before_ = 0;
  uint64_t stale_limit_ = 0;
  uint64_t overdue_before_ = 0;    // Stale only for a write that may carry a token.
  uint64_t paused_input_end_ = 0;  // Earlier input says nothing of what is still to be resent.

  Instant heard_at_ = kLongAgo;
  std::optional<HiddenCut> hidden_cut_;
  // Until then, the next input may be what a cut held up, with a close behind it.
  Instant resent_by_ = kLongAgo;
  bool input_stuck_ = false;  // Behind a full window, or a cut that was seen. Not just feared.
  std::optional<Hold> hold_;
  // Until either, a close may have been held up: by a pause, or behind input that was.
  Instant paused_close_by_ = kLongAgo;
  Instant late_close_by_ = kLongAgo;

  // Since then some request has been running, and no reply has been sent.
  std::optional<Instant> unanswered_since_;
  bool may_have_given_up_ = false;
  Instant gave_up_at_ = Instant::max();

  // How much input had reached the machine at each recent look, while some of it has yet to run.
  std::vector<Arrival> arrivals_;
  uint64_t last_parsed_ = kOpenEnded;
  Instant moved_at_;
};

}  // namespace varve
