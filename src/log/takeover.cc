#include "log/takeover.h"

#include "base/async.h"
#include "log/campaign.h"

namespace varve {
namespace {

// A leader that reaches the store writes several records in this time.
constexpr Duration kWatchTime = 2s;
// A log that is read for this long with no end in sight is still being written.
constexpr Duration kLongestRead = 5min;
constexpr int kMostCampaigns = 5;

Error StillWritten() {
  return {ErrorCode::kInvalid,
          "a node is still writing the log, so nothing was taken over. See `varve status`"};
}

Task<Status> ReadToEnd(Tailer& tailer, Roots& roots, Tailer::Found found = Tailer::Found::kMore) {
  for (const Instant deadline = Now() + kLongestRead; found != Tailer::Found::kTail;) {
    if (Now() > deadline) co_return StillWritten();
    if (found == Tailer::Found::kCollected) {
      CO_ASSIGN_OR_RETURN(const Root root, co_await roots.Newest());
      tailer.Restart(root, root.cut_epoch);
    }
    CO_ASSIGN_OR_RETURN(found, co_await tailer.Poll());
  }
  co_return kOk;
}

Task<bool> IsPanel(PanelId gone, Panel panel) { co_return panel.id == gone; }

}  // namespace

Task<Result<std::optional<Panel>>> TakeOver(Store& store, ClusterId cluster) {
  Roots roots(store, cluster);
  Tailer tailer(store, cluster, roots, 0, [](const Record&, Instant) -> Status { return kOk; });
  CO_RETURN_IF_ERROR(co_await ReadToEnd(tailer, roots, Tailer::Found::kCollected));
  const LogPosition end = tailer.next();
  const std::optional<Panel> gone = tailer.last_panel();
  if (!gone) co_return gone;
  co_await Sleep(kWatchTime);

  std::optional<Campaign> campaign;
  for (int campaigns = 0; campaigns <= kMostCampaigns;) {
    CO_RETURN_IF_ERROR(co_await ReadToEnd(tailer, roots));
    if (!campaign) {
      if (tailer.next() != end) co_return StillWritten();
      ++campaigns;
      campaign.emplace(store, cluster, roots, tailer, "", "", std::bind_front(IsPanel, gone->id));
    }
    CO_ASSIGN_OR_RETURN(const Campaign::Outcome outcome, co_await campaign->Run());
    if (outcome == Campaign::Outcome::kWon) {
      CO_RETURN_IF_ERROR(co_await LeaveVacant(store, cluster, tailer.next()));
      co_return gone;
    }
    if (outcome != Campaign::Outcome::kReadOn || tailer.next() != end) campaign.reset();
  }
  co_return Error{ErrorCode::kUnavailable, "other nodes keep claiming the lead. Try again"};
}

}  // namespace varve
