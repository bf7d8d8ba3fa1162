#include "cluster/deputies/seating.h"

#include <algorithm>
#include <tuple>

#include "base/hooks.h"

namespace varve {
namespace {

// How soon a follower is tried again: for an empty seat, and as an understudy.
constexpr Duration kRetryPause = 500ms;
constexpr Duration kAuditionPause = 1min;
constexpr Duration kLogAuditionPause = 2s;
constexpr int kAuditionTicks = 40;
// An understudy wins if the holder was late for half of the time, and this many times as long.
constexpr int kClearlyLater = 4;

}  // namespace

std::vector<Panel::Seat> Seating::Review(size_t wanted, bool wants_logs,
                                         std::span<const Member> members) {
  wants_logs_ = wants_logs;
  for (auto next = chosen_.begin(); next != chosen_.end();) {
    const auto link = next++;
    if (!link->gone() && chosen_.size() <= wanted) continue;
    understudy_.clear();
    LetGo(link);
  }
  while (chosen_.size() < wanted) {
    understudy_.clear();
    const Member* const spare = Spare(members, Now() - kRetryPause, nullptr);
    if (spare == nullptr) break;
    Enlist(*spare, chosen_);
  }
  if (!understudy_.empty()) JudgeAudition();
  std::erase_if(tried_at_, [](const auto& tried) { return Now() > tried.second + kAuditionPause; });

  std::vector<Panel::Seat> seats;
  for (const DeputyLink& link : chosen_) {
    if (const auto& seat = link.seat()) seats.push_back(*seat);
  }
  if (seats.size() == wanted && understudy_.empty()) BeginAudition(members);
  return seats;
}

bool Seating::keep_logs() const { return std::ranges::all_of(chosen_, &DeputyLink::keeps_log); }

void Seating::LetGo(Links::iterator link) {
  REACHED("deputies.let_go");
  leaving_.splice(leaving_.begin(), chosen_, link);
}

void Seating::BeginAudition(std::span<const Member> members) {
  for (auto holder = chosen_.begin(); holder != chosen_.end(); ++holder) {
    const bool lacks_log = LogsGained(/*keeps_log=*/true, *holder) > 0;
    const Member* const spare =
        Spare(members, Now() - (lacks_log ? kLogAuditionPause : kAuditionPause), &*holder);
    if (spare == nullptr) continue;
    const std::pair gain(LogsGained(spare->keeps_log, *holder), ZonesGained(*spare, *holder));
    if (gain < (lacks_log ? std::pair(1, -1) : std::pair(0, holder->slow() ? 0 : 1))) continue;
    audition_ = {holder};
    return Enlist(*spare, understudy_);
  }
}

void Seating::JudgeAudition() {
  const DeputyLink& understudy = understudy_.front();
  if (understudy.gone()) return understudy_.clear();
  const auto [holder, ticks, holder_late, understudy_late] = audition_;
  const std::pair gain(LogsGained(understudy.keeps_log(), *holder),
                       ZonesGained(understudy.member(), *holder));
  const bool is_equal = gain == std::pair(0, 0);
  if (!understudy.seat() || (is_equal && ticks < kAuditionTicks)) return;
  if (is_equal ? 2 * holder_late > ticks && holder_late > kClearlyLater * understudy_late
               : gain > std::pair(0, 0)) {
    chosen_.splice(holder, understudy_);
    LetGo(holder);
  }
  understudy_.clear();
}

void Seating::Enlist(const Member& member, Links& links) {
  tried_at_[member.peer_address] = Now();
  links.emplace_back(transport_, member, on_change_);
}

// Those that were tried lately come last, so that one that cannot serve keeps no seat empty.
const Member* Seating::Spare(std::span<const Member> members, Instant before,
                             const DeputyLink* without) const {
  const Member* best = nullptr;
  std::tuple<bool, Instant, bool, uint64_t> best_rank;
  for (const Member& member : members) {
    const auto is_it = [&](const DeputyLink& link) {
      return link.member().peer_address == member.peer_address;
    };
    const auto tried = tried_at_.find(member.peer_address);
    const Instant tried_at = tried == tried_at_.end() ? kLongAgo : tried->second;
    if (member.peer_address == leader_.peer_address || tried_at >= before ||
        std::ranges::any_of(chosen_, is_it) || std::ranges::any_of(leaving_, is_it)) {
      continue;
    }
    const std::tuple rank(wants_logs_ && !member.keeps_log, tried_at, !AddsZone(member, without),
                          Executor::Current().Random());
    if (best != nullptr && rank >= best_rank) continue;
    best = &member;
    best_rank = rank;
  }
  return best;
}

int Seating::LogsGained(bool keeps_log, const DeputyLink& holder) const {
  return wants_logs_ ? int{keeps_log} - int{holder.keeps_log()} : 0;
}

bool Seating::AddsZone(const Member& member, const DeputyLink* without) const {
  return member.zone != leader_.zone && std::ranges::none_of(chosen_, [&](const DeputyLink& link) {
           return &link != without && link.member().zone == member.zone;
         });
}

int Seating::ZonesGained(const Member& member, const DeputyLink& holder) const {
  return int{AddsZone(member, &holder)} - int{AddsZone(holder.member(), &holder)};
}

// A process keeps its one link while it is named, since a new one would begin its 30 s anew (D5).
void Seating::CloseUnnamed(const Deputation& deputation) {
  leaving_.remove_if([&](const DeputyLink& link) {
    return !link.seat() || !deputation.Names(link.seat()->process);
  });
}

void Seating::Clear() {
  for (Links* links : {&chosen_, &leaving_, &understudy_}) links->clear();
}

DeputyLink* Seating::LinkTo(const Panel::Seat& seat) {
  for (Links* links : {&chosen_, &leaving_}) {
    for (DeputyLink& link : *links) {
      if (link.takes_requests() && link.seat() == seat) return &link;
    }
  }
  return nullptr;
}

void Seating::Rehearse(PanelId panel) {
  for (DeputyLink& link : understudy_) {
    if (link.seat() && link.takes_requests()) std::ignore = link.Ask(panel);
  }
}

void Seating::Tick() {
  ForEachLink(&DeputyLink::Tick);
  if (understudy_.empty() || !understudy_.front().seat()) return;
  ++audition_.ticks;
  audition_.holder_late += audition_.holder->late() ? 1 : 0;
  audition_.understudy_late += understudy_.front().late() ? 1 : 0;
}

void Seating::ForEachLink(void (DeputyLink::*step)()) {
  for (Links* links : {&chosen_, &leaving_, &understudy_}) std::ranges::for_each(*links, step);
}

}  // namespace varve
