#include "session/late_write_guard.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"

namespace varve {
namespace {

// A socket that holds this much may have shut its window.
constexpr size_t kLeastWindowBytes = 16 * kKiB;
// A client that goes on sending must be served all the same.
constexpr Duration kLongestHold = 1s;
// A kernel doubles its wait between resends. So the last comes as long after a cut as that lasted,
// plus the first wait.
constexpr Duration kFirstResendWait = 1s;
constexpr Duration kLongestResendTime = 2 * kLongSilence;
// A running node notices any cut of this length, so a pause as long may have hidden one.
constexpr Duration kNoticedCut = kMissedProbe + kInspectionInterval;
// No reply takes this long without a fault.
constexpr Duration kStall = 2s;

// Past what the client's machine can be holding. A quick sender never lets the socket run empty.
uint64_t EndOfHeldInput(const LateWriteGuard::Input& input) {
  return input.received + input.unread + LateWriteGuard::kMostHeldBytes;
}

}  // namespace

void LateWriteGuard::OnPause(Instant now, Duration length, bool is_long, const Input& input) {
  if (!is_long && length <= kShortPause) {
    // A close shows by itself how long its client waited, unless it was stuck behind a full window.
    if (input.unread < kLeastWindowBytes) return;
    input_stuck_ = true;
    return HoldWrites(now, input.received);
  }
  if (may_have_given_up_) gave_up_at_ = std::min(gave_up_at_, now);
  paused_input_end_ = input.received + input.unread;
  paused_close_by_ = now + kShortPause;
  const uint64_t waiting = paused_input_end_ - input.started;
  // If much input has piled up, more of it, and the client's close, may be stuck in its machine.
  const bool window_full = waiting >= kLeastWindowBytes;
  const bool may_hide_cut = is_long || length >= kNoticedCut;
  input_stuck_ |= window_full;
  if (window_full || (may_hide_cut && waiting > 0)) HoldWrites(now, input.received);
  if (is_long) DistrustInput(input);
  if (!may_hide_cut) return;
  // A clock that stood still with its machine does not say for how long.
  const Instant began = is_long && length < kLongPause ? now - kLongestResendTime : now - length;
  hidden_cut_ = {std::min(hidden_cut_ ? hidden_cut_->from : heard_at_, began),
                 now + kLongestResendTime};
}

void LateWriteGuard::OnCut(Instant now) {
  input_stuck_ = true;
  resent_by_ = now + kLongestResendTime;
}

void LateWriteGuard::OnHeard(Instant now, Duration silence) {
  heard_at_ = now - silence;
  if (const std::optional<HiddenCut> cut = std::exchange(hidden_cut_, std::nullopt)) {
    const Duration longest = std::min(Elapsed(cut->from, now), kLongestResendTime);
    resent_by_ = std::max(resent_by_, std::min(cut->resent_by, now + longest + kFirstResendWait));
  }
}

// TCP delivers in order, so the first input after a fault begins all that the fault held up.
void LateWriteGuard::OnInput(Instant now, uint64_t received) {
  if (received <= paused_input_end_) return;
  if (expects_resend(now)) HoldWrites(now, received);
  heard_at_ = now;
  hidden_cut_.reset();
  resent_by_ = kLongAgo;
  paused_close_by_ = std::min(paused_close_by_, now + kLateCloseTime);
  input_stuck_ &= holds_writes();
}

void LateWriteGuard::OnSocketEmpty(uint64_t received) {
  if (!holds_requests()) stale_before_ = std::min(stale_before_, received);
  overdue_before_ = std::min(overdue_before_, received);
  paused_input_end_ = std::min(paused_input_end_, received);
}

void LateWriteGuard::HoldWrites(Instant now, uint64_t received) {
  late_close_by_ = now + kLongestResendTime;
  hold_ = {now + kLongestHold, hold_ ? hold_->received : received};
}

// If input is still coming when the hold ends, a close goes on counting as giving up.
void LateWriteGuard::OnHoldLook(Instant now, const Input& input) {
  Hold& hold = hold_.value();
  const bool came = std::exchange(hold.received, input.received) < input.received + input.unread;
  const bool coming = came && !input.ended;
  // All that can be stale is here, so no request that follows a reply can be taken for part of it.
  if (stale_before_ == kOpenEnded && input.received + input.unread >= stale_limit_) {
    stale_before_ = stale_limit_;
  }
  if (coming && now < hold.ends) return;
  if (!coming && input.parsed == input.started) late_close_by_ = kLongAgo;
  input_stuck_ &= now < resent_by_;
  hold_.reset();
}

// A write that has waited for its turn this long could outlast its token. If the connection has
// stood still for as long, its client may have given up on any write, as after a pause.
void LateWriteGuard::OnInspection(Instant now, const Input& input, bool busy) {
  if (std::exchange(last_parsed_, input.parsed) != input.parsed) moved_at_ = now;
  std::erase_if(arrivals_, [&](const Arrival& arrival) { return arrival.bytes <= input.parsed; });
  // Under TLS an arrival may lie past the end of the input.
  if (input.parsed == input.received + input.unread) arrivals_ = {};
  const bool overdue = !arrivals_.empty() && now >= arrivals_.front().by + kBacklogTime;
  if (overdue) {
    overdue_before_ = EndOfHeldInput(input);
    arrivals_.clear();  // All later input is new, so its wait starts now.
  }
  if (busy || overdue) arrivals_.push_back({now, input.received + input.unread});
  if (has_backlog() && input.parsed < overdue_before_ && now >= moved_at_ + kBacklogTime) {
    DistrustInput(input);
  }
}

// Until the socket has run empty once, what arrives may not change the cluster.
void LateWriteGuard::DistrustInput(const Input& input) {
  stale_before_ = kOpenEnded;
  stale_limit_ = EndOfHeldInput(input);
}

// The end of a cut or a pause delivers a client's requests and its close at once. A connection that
// many callers share is never quiet, so a long wait for a reply counts too.
void LateWriteGuard::OnClose(Instant now, const Close& close) {
  const bool held_up = expects_resend(now) || now < std::max(paused_close_by_, late_close_by_) ||
                       (close.just_resumed && close.encrypted);
  const bool waited = unanswered_since_ && now >= *unanswered_since_ + kLongWait;
  may_have_given_up_ = close.quiet >= kLeastPatience;
  if (held_up || (may_have_given_up_ && (waited || close.just_resumed || close.requests_unread))) {
    gave_up_at_ = now;
  } else if (waited) {
    // The wait may only be a slow store's. So writes that nothing holds up are let go first.
    gave_up_at_ = now + kLeastPatience;
  }
}

bool LateWriteGuard::IsStale(uint64_t command_start, uint64_t request_start,
                             bool takes_token) const {
  return command_start < std::min(stale_before_, stale_limit_) ||
         (takes_token && request_start < overdue_before_);
}

bool LateWriteGuard::awaits_empty_socket(uint64_t received) const {
  return std::max({stale_before_, overdue_before_, paused_input_end_}) > received;
}

Instant LateWriteGuard::gives_up_at() const {
  if (!may_have_given_up_ || !unanswered_since_) return gave_up_at_;
  return std::min(gave_up_at_, *unanswered_since_ + kStall);
}

bool LateWriteGuard::expects_resend(Instant now) const {
  return now < resent_by_ || (hidden_cut_ && now < hidden_cut_->resent_by);
}

}  // namespace varve
