#include "cluster/leading/succession.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "cluster/messages/complaints.h"

namespace varve {
namespace {

// Listing the store is costly, so the leader reads complaints often only when it has just lost
// followers.
constexpr Duration kCalmListInterval = 1500ms;
constexpr Duration kAlertListInterval = 100ms;
constexpr Duration kAlertLength = 2 * kComplaintInterval;
// On a slow store, complaints take up to this many requests to be made and to land.
constexpr int kRequestsToComplain = 16;
constexpr Duration kListPatience = 10s;
// Each wrong guess at a successor costs nearly 2 s, and the promise is 10 s.
constexpr Duration kFreshTurn = 5s;

struct Candidate {
  std::string name;
  Duration request{};
  std::optional<Instant> last_turn;
  // How many nodes are known or presumed to reach it, and not to.
  int64_t reached_by = 1;
  int64_t missed_by = 0;
  bool reached_by_most = false;

  void Count(const Reach& reach, const std::string& peer) {
    const auto finding = reach.find(peer);
    if (finding != reach.end()) ++(finding->second ? reached_by : missed_by);
  }

  bool is_sure() const { return reached_by_most && !last_turn; }

  // One that has just had a turn comes last, so that no two nodes pass the lead back and forth.
  auto rank() const {
    const bool just_led = last_turn && Now() < *last_turn + kFreshTurn;
    return std::tuple(just_led, !reached_by_most, last_turn, -reached_by);
  }
};

// By the name of the node that made each.
using Surveys = std::map<std::string, Reach>;

class Succession {
 public:
  Succession(NodeContext& node, const Downstream& downstream)
      : node_(node), downstream_(downstream) {}

  Task<std::optional<Successor>> Look() {
    const View& view = node_.replica.view();
    const Instant asked_at = Now();
    deferring_ = false;
    const auto complaints = co_await Within(
        Now() + kListPatience,
        ReadComplaints(*node_.shared.environment.storage.store, view.leadership->epoch,
                       view.applied_ts(), std::bind_front(&Succession::AreMany, this)));
    if (!complaints.ok() || !AreMany(*complaints)) {
      all_in_at_.reset();
      co_return std::nullopt;
    }
    // Nodes notice up to a few of the store's requests apart, and each wrong choice costs many.
    if (!all_in_at_) all_in_at_ = Now() + 2 * Elapsed(asked_at, Now());
    std::vector<Candidate> candidates = Candidates(*complaints, {});
    if (std::ranges::none_of(candidates, &Candidate::is_sure)) {
      candidates = Candidates(*complaints, co_await AskForSurveys(Content(*complaints)));
    }
    if (candidates.empty()) {
      if (!std::exchange(warned_, true)) {
        spdlog::warn("{} nodes get no reply from this leader, but no other would do better",
                     complaints->size());
      }
      co_return std::nullopt;
    }
    const auto best = std::ranges::min_element(candidates, {}, &Candidate::rank);
    deferring_ = !best->reached_by_most && asked_at < *all_in_at_;
    if (deferring_) co_return std::nullopt;
    REACHED("leader.yields_to_complaints");
    spdlog::warn("{} nodes cannot reach this leader, so it hands over to {}", complaints->size(),
                 best->name);
    co_return Successor{best->name, kRequestsToTakeOver * best->request};
  }

  // Whether the last look would have chosen, had it been later.
  bool deferring() const { return deferring_; }

 private:
  bool is_serving() const { return Now() < node_.replica.view().freshness.serving_until; }

  std::vector<Member> Content(const Complaints& complaints) const {
    std::vector<Member> content = downstream_.live_followers(/*or_dropped=*/true);
    std::erase_if(content, [&](const Member& member) { return complaints.contains(member.name); });
    return content;
  }

  Task<Surveys> AskForSurveys(std::vector<Member> members) const {
    TaskScope scope;
    std::map<std::string, Future<Reach>> asked;
    for (const Member& member : members) {
      asked.emplace(member.name, Start(scope, node_.scout.AskForSurvey(member)));
    }
    Surveys surveys;
    for (const auto& [name, survey] : asked) surveys[name] = co_await survey;
    co_return surveys;
  }

  // By how many the complainers outnumber the nodes that are served. A leader whose way to the
  // store is too slow does not even serve itself.
  int64_t Excess(const Complaints& complaints) const {
    return std::ssize(complaints) - std::ssize(Content(complaints)) - (is_serving() ? 1 : 0);
  }

  bool AreMany(const Complaints& complaints) const {
    return !complaints.empty() && Excess(complaints) >= 0;
  }

  std::vector<Candidate> Candidates(const Complaints& complaints, const Surveys& surveys) const {
    const std::vector<Member> content = Content(complaints);
    std::vector<Candidate> candidates;
    for (const auto& [name, complaint] : complaints) {
      if (!complaint.may_lead) continue;
      Candidate& candidate = candidates.emplace_back(Candidate{name, complaint.request});
      // Presume that a way to a content node is also a way back.
      for (const Member& member : content) candidate.Count(complaint.reach, member.name);
    }
    for (const Member& member : content) {
      // If nobody is served, its complaint will say whether it would do better.
      if (!is_serving() || !downstream_.ChooseSuccessor(member.name).ok()) continue;
      candidates.push_back({.name = member.name, .reached_by = 2});
    }

    const int64_t nodes = std::ssize(complaints) + std::ssize(content) + 1;
    for (Candidate& candidate : candidates) {
      for (const auto& [name, complaint] : complaints) {
        candidate.Count(complaint.reach, candidate.name);
      }
      if (!complaints.contains(candidate.name)) {
        for (const auto& [name, reach] : surveys) candidate.Count(reach, candidate.name);
      }
      candidate.reached_by_most = 2 * candidate.reached_by > nodes;
      candidate.last_turn = node_.turns.Last(candidate.name);
    }
    // A node in doubt is tried only once, and not for half of a cluster that is split in two.
    const bool tied = Excess(complaints) == 0;
    std::erase_if(candidates, [&](const Candidate& candidate) {
      if (candidate.reached_by_most) return false;
      const bool split = tied && complaints.contains(candidate.name);
      return candidate.last_turn || 2 * candidate.missed_by >= nodes || split;
    });
    return candidates;
  }

  NodeContext& node_;
  const Downstream& downstream_;
  // A listing from then on should hold the complaints of all that are not served.
  std::optional<Instant> all_in_at_;
  bool deferring_ = false;
  bool warned_ = false;
};

// A follower that gets to run. They are asked one by one, since this leader has little time.
Task<std::optional<Successor>> FindUnstarved(NodeContext& node, const Downstream& downstream) {
  for (const Member& member : downstream.live_followers()) {
    // If it is the leader's work that starves a node, the lead must not keep going round.
    if (node.turns.Last(member.name) || !downstream.ChooseSuccessor(member.name).ok()) continue;
    const std::optional<Stance> stance = co_await node.scout.Greet(member);
    if (!stance || stance->held_up || !node.starvation.starved()) continue;
    REACHED("leader.yields_when_starved");
    spdlog::warn("this leader hardly gets to run, so it hands over to {}", member.name);
    co_return Successor{member.name};
  }
  co_return std::nullopt;
}

}  // namespace

Task<Successor> AwaitBetterLeader(NodeContext& node, const Downstream& downstream) {
  Succession succession(node, downstream);
  size_t followers = 0;
  Instant lost_at = kLongAgo;
  Duration look_time{};
  for (Instant listed_at = Now();; co_await Sleep(kAlertListInterval)) {
    if (node.starvation.starved()) {
      if (auto successor = co_await FindUnstarved(node, downstream))
        co_return *std::move(successor);
    }
    const size_t before = std::exchange(followers, downstream.live_followers().size());
    if (followers < before) lost_at = Now();
    const Duration alert_length = std::max(kAlertLength, kRequestsToComplain * look_time);
    const bool calm = Now() >= lost_at + alert_length && !succession.deferring();
    if (calm && Now() < listed_at + kCalmListInterval) continue;
    listed_at = Now();
    if (auto successor = co_await succession.Look()) co_return *std::move(successor);
    look_time = Elapsed(listed_at, Now());
  }
}

}  // namespace varve
