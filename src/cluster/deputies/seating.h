#pragma once

#include <functional>
#include <list>
#include <map>
#include <span>
#include <vector>

#include "cluster/deputies/deputy_link.h"
#include "log/deputation.h"

namespace varve {

// Picks a leader's deputies, and keeps the links to them. It draws them by lot, from as many zones
// as it can. One that still answers gives way only to an understudy, which adds a log that is
// wanted or a zone, or has answered the same questions much sooner. So load that slows every node
// changes no seat.
class Seating {
 public:
  // `on_change` says that a review is due.
  Seating(Transport& transport, const Member& leader, std::function<void()> on_change)
      : transport_(transport), leader_(leader), on_change_(std::move(on_change)) {}

  // Gives the seats of those that are picked and enlisted, which may be fewer than `wanted`.
  // If it `wants_logs`, followers that can keep the log's tail come before all others.
  std::vector<Panel::Seat> Review(size_t wanted, bool wants_logs, std::span<const Member> members);
  // Whether all that are picked can keep it.
  bool keep_logs() const;
  // Closes the links to those that have given way, once no record that counts names them.
  void CloseUnnamed(const Deputation& deputation);
  void Clear();

  // Null unless that very process can be asked now.
  DeputyLink* LinkTo(const Panel::Seat& seat);
  // Call whenever the panel is asked, so that the understudy is asked too.
  void Rehearse(PanelId panel);
  // Call at even intervals.
  void Tick();
  void ForEachLink(void (DeputyLink::*step)());

 private:
  using Links = std::list<DeputyLink>;

  // A comparison of the understudy with the holder of one seat, counted in ticks.
  struct Audition {
    Links::iterator holder;
    int ticks = 0;
    int holder_late = 0;
    int understudy_late = 0;
  };

  void LetGo(Links::iterator link);
  void BeginAudition(std::span<const Member> members);
  void JudgeAudition();
  void Enlist(const Member& member, Links& links);
  // The best follower that has no link, and was last tried before `before`, to sit with all the
  // deputies but `without`. Null if there is none.
  const Member* Spare(std::span<const Member> members, Instant before,
                      const DeputyLink* without) const;
  // How many wanted logs the panel would gain with such a follower in that deputy's place.
  int LogsGained(bool keeps_log, const DeputyLink& holder) const;
  bool AddsZone(const Member& member, const DeputyLink* without) const;
  // How many zones the panel would gain with `member` in that deputy's place: -1, 0 or 1.
  int ZonesGained(const Member& member, const DeputyLink& holder) const;

  Transport& transport_;
  const Member& leader_;
  const std::function<void()> on_change_;
  bool wants_logs_ = false;
  Links chosen_;
  Links leaving_;      // No longer chosen, but the last record sent still names them.
  Links understudy_;   // One at most.
  Audition audition_;  // Only while there is an understudy.
  std::map<std::string, Instant> tried_at_;  // By address.
};

}  // namespace varve
