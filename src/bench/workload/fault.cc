#include "bench/workload/fault.h"

#include <algorithm>
#include <csignal>

#include <absl/cleanup/cleanup.h>

#include "base/async.h"
#include "base/quantities.h"

namespace varve::bench {
namespace {

constexpr Duration kHandoverPatience = 15s;

Task<Done> Pause(pid_t pid, Duration length) {
  kill(pid, SIGSTOP);
  const absl::Cleanup resume = [pid] { kill(pid, SIGCONT); };
  co_return co_await Sleep(length);
}

Task<Status> AnnounceSuccessor(const Target& target, size_t struck, Narrator narrator) {
  const Instant start = Now();
  std::vector<std::string> others = target.addresses;
  std::erase(others, target.addresses[struck]);
  client::Client client(others, target.credentials);
  CO_RETURN_IF_ERROR(co_await client.Call({"UNPIN", "0"}));  // A write that changes nothing.
  narrator.Announce(fmt::format("Another node leads. Writes resumed {:.2f} s after the signal.",
                                (Now() - start) / 1.0s));
  co_return kOk;
}

}  // namespace

Task<Result<size_t>> Strike(const Scenario& scenario, const Target& target,
                            const InfoPoller& poller, Narrator narrator) {
  const bool leader = StrikesLeader(scenario.fault);
  const char* role = leader ? "leader" : "follower";
  const auto found = std::ranges::find_if(poller.nodes(), [&](const NodeRecord& node) {
    return node.answering && node.leads() == leader;
  });
  if (found == poller.nodes().end()) {
    co_return MakeError(ErrorCode::kUnavailable, "there was no {} to strike", role);
  }
  const size_t node = found - poller.nodes().begin();
  const std::string name = found->info.Text("varve_name");

  if (scenario.fault == Fault::kStepDown) {
    narrator.Announce(fmt::format("Telling the leader, {}, to step down.", name));
    client::Connection connection(target.addresses[node], target.credentials);
    CO_RETURN_IF_ERROR(co_await connection.Call({"STEPDOWN"}, kHandoverPatience));
  } else if (scenario.fault == Fault::kPauseFollower) {
    narrator.Announce(fmt::format("Pausing the follower {} for {}.", name,
                                  FormatDuration(scenario.pause_length)));
    co_await Pause(target.own->pid(node), scenario.pause_length);
  } else if (scenario.fault == Fault::kPauseLeader) {
    narrator.Announce(fmt::format("Pausing the leader, {}, for {}.", name,
                                  FormatDuration(scenario.pause_length)));
    TaskScope scope;
    const Future<Done> resumed = Start(scope, Pause(target.own->pid(node), scenario.pause_length));
    CO_RETURN_IF_ERROR(co_await AnnounceSuccessor(target, node, narrator));
    co_await resumed;
  } else {
    narrator.Announce(fmt::format("kill -9 the {}, {}.", role, name));
    const pid_t pid = target.own->pid(node);
    kill(pid, SIGKILL);
    if (leader) CO_RETURN_IF_ERROR(co_await AnnounceSuccessor(target, node, narrator));
    target.own->Kill(node);  // Reaps it, which blocks while the kernel frees its memory.
  }
  co_return node;
}

}  // namespace varve::bench
