#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/async.h"
#include "base/transport.h"
#include "cluster/messages/deputies.h"
#include "cluster/messages/member.h"
#include "layers/panel.h"

namespace varve {

// The leader's link to one deputy. If it breaks it is dialled again, since a stalled store would
// take no record that names another. Only the process that was enlisted may answer.
class DeputyLink {
 public:
  // `on_change` runs when the deputy has been enlisted, and when the link breaks.
  DeputyLink(Transport& transport, Member member, std::function<void()> on_change);

  ~DeputyLink();

  const Member& member() const { return member_; }
  // Set once it has been enlisted.
  const std::optional<Panel::Seat>& seat() const { return seat_; }

  // Whether it vouches. Unset if the link breaks first, or if the gate was found open too long ago
  // by either node's clock (D5), or if its clock shows that this machine has been frozen since
  // then (M1). Only if it takes_requests().
  Future<std::optional<bool>> Ask(PanelId panel);
  // The same for `message`, which encodes a HoldEntries with this number (H9).
  Future<std::optional<bool>> Hold(uint64_t number, const Bytes& message);
  // By its last answer, whether it may be given a durable seat.
  bool keeps_log() const { return keeps_log_; }
  // Call the first before a look at the gate begins, and the second if that finds it open.
  void BeforeLook();
  void OnGateOpen() { gate_open_ = before_look_; }

  // Call at even intervals. Time is counted in these, so a pause of this process blames nobody.
  void Tick();
  // It has ever broken, or has left a request unanswered for long.
  bool gone() const;
  // One that is silent is still asked. It may come back before a stalled store does.
  bool takes_requests() const;
  // Its answers have been late for that much longer than they have spared the store a look.
  bool slow() const;
  // The last answer was late, or the next one is.
  bool late() const { return late_ || Now() >= late_at(); }
  // When the oldest request that is unanswered, or else the next, counts as late.
  Instant late_at() const;

 private:
  struct Request {
    Instant sent_at;
    Promise<std::optional<bool>> answer;
  };

  // A moment by both nodes' clocks, of which one may stop with its machine.
  struct Moment {
    Instant here;
    Duration there{};
    // How far the deputy's clock was ahead of this one, at the least, by the best recent answer.
    Duration lead{};
  };

  void Dial();
  void OnMessage(const Bytes& message);
  void Settle(const Request& request, const DeputyAnswer& answer) const;
  void Break();
  void DropHolds();

  Transport& transport_;
  const Member member_;
  std::function<void()> on_change_;
  std::optional<Panel::Seat> seat_;
  std::deque<Request> requests_;
  std::map<uint64_t, Request> holds_;
  bool keeps_log_ = false;
  Moment heard_;  // The last answer.
  Moment before_look_;
  bool heard_since_look_ = false;
  Moment gate_open_;
  bool has_broken_ = false;
  int silent_ticks_ = 0;
  bool late_ = false;  // The last answer was.
  int late_ticks_ = 0;
  std::unique_ptr<Link> link_;
};

}  // namespace varve
