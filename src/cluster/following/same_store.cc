#include "cluster/following/same_store.h"

#include <optional>

#include "base/async.h"
#include "base/codec.h"
#include "cluster/context/ask.h"
#include "cluster/messages/messages.h"

namespace varve {
namespace {

constexpr Duration kStoreTimeout = 10s;

Task<std::optional<LogPosition>> AskForNewRecord(NodeContext& node, std::string address,
                                                 Duration patience,
                                                 std::function<void()> on_opening) {
  const std::optional<Bytes> message =
      co_await AskOnce(*node.shared.environment.transport, std::move(address), PeerService::kLeader,
                       Encode(ToLeader(WantRecord{})), patience, std::move(on_opening));
  if (!message) co_return std::nullopt;
  const Result<ToFollower> decoded = DecodeToFollower(*message);
  const NewRecord* const written = decoded.ok() ? std::get_if<NewRecord>(&*decoded) : nullptr;
  co_return written != nullptr ? std::optional(written->position) : std::nullopt;
}

// Unset if the record may have been collected since, or be out of sight.
Task<Result<std::optional<bool>>> IsInStore(NodeContext& node, LogPosition position) {
  const Storage& storage = node.shared.environment.storage;
  CO_ASSIGN_OR_RETURN(const bool found,
                      co_await storage.store->Exists(RecordName(position), Lane::kLog));
  if (found) co_return true;
  if (Tailer& tailer = node.replica.tailer(); NeedsLatches(*storage.store)) {
    if (tailer.has_gap() || tailer.next().slot > position.slot || !co_await tailer.IsProvedEnd())
      co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const Root root, co_await node.roots.Newest());
  co_return position.slot <= root.cut_slot ? std::nullopt : std::optional(false);
}

}  // namespace

Task<bool> LeaderUsesSameStore(NodeContext& node, std::string address,
                               std::function<void()> on_reply) {
  const UpstreamTuning& tuning = node.shared.tuning.upstream;
  std::optional<LogPosition> position;
  Duration patience = tuning.silence_limit;
  std::function<void()> on_first_opening = on_reply;
  for (Backoff backoff(2ms, tuning.longest_redial_pause);; co_await backoff.Wait()) {
    if (!position) {
      const Instant asked_at = Now();
      position = co_await AskForNewRecord(node, address, patience,
                                          std::exchange(on_first_opening, nullptr));
      // On a slow store, the record takes longer than that.
      if (Now() >= asked_at + patience) patience = 2 * tuning.silence_limit;
      if (!position) continue;
      on_reply();
    }
    const auto found = co_await Within(Now() + kStoreTimeout, IsInStore(node, *position));
    if (!found.ok()) continue;
    if (const std::optional<bool> verdict = *found) co_return *verdict;
    position.reset();
  }
}

}  // namespace varve
