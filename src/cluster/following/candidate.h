#pragma once

#include <functional>
#include <optional>

#include "cluster/context/context.h"
#include "cluster/deputies/dismissal.h"
#include "cluster/following/election.h"
#include "cluster/following/salvage.h"
#include "log/campaign.h"

namespace varve {

// Runs a follower's campaigns, when Election says so. A node that may not lead runs one only to
// confirm a dead leader's last records, and leaves the epoch that it wins vacant.
class Candidate {
 public:
  // `wake` runs when Due may have moved.
  Candidate(NodeContext& node, std::function<void()> wake);

  // Call often, with the state of the link to the leader.
  void Watch(bool linked, Instant replied_at);
  Stance OnGreeting(const Greeting& greeting, Duration request);
  // Another node is about to claim.
  bool awaits_rival() const { return election_.awaits_rival(Now()); }

  // When to look at the log, at the latest. `request` is how long the store takes over one.
  Instant Due(Duration request) const;
  // Takes any step that is due. A look that began at `looked_at` has just found the end of the log.
  Task<Status> Act(Instant looked_at, Duration request);

  // Whether this node's own start is the last record applied, so that it leads.
  bool elected() const;

 private:
  // Whether the log's last writer has told this node the time, or was this node.
  bool HasMetLastLeader() const;
  bool Stands() const;
  Election::Circumstances Circumstances(Duration request) const;
  // Whether the peers or the store agree that the holder has failed (F12).
  Task<Result<bool>> SeekSecondOpinion(Instant looked_at, Duration request);
  // Logs a step that has fallen due, and gives its state.
  Election::State Enter(const Election::Step& step);
  Task<Status> Knock();
  // Whether a ballot is carried within the time of one request.
  Task<bool> AwaitBallot(Duration request);
  Task<bool> DismissBeforeClaim();
  Task<bool> LeaderOnlyLacksRoom(Duration request);
  void AskPeers();
  Task<> Ask(Member peer, Ballot& ballot);
  Task<Status> GoOn(Campaign& campaign);
  Task<Status> LeaveVacant(LogPosition position);

  NodeContext& node_;
  const Storage& storage_;
  Tailer& tailer_;
  Election election_;
  Salvage salvage_;
  Dismissal dismissal_{node_};
  std::function<void()> wake_;
  const double place_;  // Among the candidates, from 0 to 1.
  int64_t members_ = 0;
  uint64_t setbacks_ = storage_.store->setbacks();
  Instant store_failed_at_ = kLongAgo;
  int64_t stood_against_ = -1;  // The last number for which it logged why.
  std::optional<Campaign> campaign_;
  Instant campaign_began_;
  int campaign_failures_ = 0;
  // Where the record that confirms a vacant epoch's start has yet to be written.
  std::optional<LogPosition> vacancy_;
  std::optional<Epoch> won_;
  Signal answered_;
  TaskScope questions_;
};

}  // namespace varve
