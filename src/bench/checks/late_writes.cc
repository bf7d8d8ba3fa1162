#include "bench/checks/late_writes.h"

#include "base/async.h"
#include "client/scan.h"

namespace varve::bench {
namespace {

constexpr const char* kMarks = "bench/writer/";
constexpr const char* kStopped = "stopped";

std::string MarksOfRun(const Scenario& scenario) { return kMarks + scenario.RunName() + "/"; }

std::string OwnMark(const Scenario& scenario) {
  return MarksOfRun(scenario) + fmt::to_string(scenario.share.index);
}

}  // namespace

Task<Status> OutwaitEarlierRuns(client::Client& client, const Scenario& scenario,
                                Narrator narrator) {
  CO_ASSIGN_OR_RETURN(const int64_t now_us, co_await client.CallForInteger({"NOW"}));
  const Timestamp now{now_us};
  Duration wait{};
  client::Request removals;
  for (client::Scan scan(client, now, {.prefix = kMarks}); !scan.done();) {
    CO_ASSIGN_OR_RETURN(const client::Page page, co_await scan.Next());
    for (const client::Row& mark : page.rows) {
      if (mark.key.starts_with(MarksOfRun(scenario)) && mark.key != OwnMark(scenario)) continue;
      const Timestamp stopped = mark.value == kStopped ? mark.version : now;
      wait = std::max(wait, stopped + kLatestCommit - now);
      removals.insert(removals.end(), {"DEL", std::string(mark.key)});
    }
  }
  if (removals.empty()) co_return kOk;
  if (wait > 0s) {
    narrator.Say(fmt::format("An earlier run left writes in doubt. Waiting {:.0f} s for them.",
                             wait / 1.0s));
  }
  co_await Sleep(wait);
  // Any such write that the leader has accepted is before this one in the log.
  CO_RETURN_IF_ERROR(co_await client.Commit(std::move(removals)));
  co_return kOk;
}

Task<Status> MarkWriting(client::Client& client, const Scenario& scenario) {
  CO_RETURN_IF_ERROR(co_await client.Commit({"PUT", OwnMark(scenario), "writing"}));
  co_return kOk;
}

Task<Status> MarkStopped(client::Client& client, const Scenario& scenario, bool writes_in_doubt) {
  client::Request change{"DEL", OwnMark(scenario)};
  if (writes_in_doubt) change = {"PUT", OwnMark(scenario), kStopped};
  CO_RETURN_IF_ERROR(co_await client.Commit(std::move(change)));
  co_return kOk;
}

}  // namespace varve::bench
