#include "custody/old_peers_watch.h"

#include <spdlog/spdlog.h>

#include "base/async.h"

namespace varve {
namespace {

using enum OldPeers::Welcome;

constexpr Duration kLookInterval = 2s;
// Long enough for a machine that has yet to be upgraded to come back from a restart.
constexpr Duration kQuietTime = 1h;
// For the other nodes to see the mark.
constexpr Duration kNotice = 5 * kLookInterval;

Task<bool> HasMark(Store& store) {
  for (;; co_await Sleep(kLookInterval)) {
    const Result<bool> found = co_await store.Exists(std::string(kPeersMarkName), Lane::kClient);
    if (found.ok()) co_return *found;
  }
}

}  // namespace

Task<> LookForPeersMark(Store& store, OldPeers& old_peers) {
  if (co_await HasMark(store)) co_return;
  old_peers.welcome = kFull;
  spdlog::warn(
      "peers need not prove the password yet, since some may run 0.3.0. That ends an hour after "
      "the last of those has left, or once you put an empty object `{}` in the store",
      kPeersMarkName);
}

Task<> WatchOldPeers(Store& store, OldPeers& old_peers, std::function<bool()> leading) {
  if (old_peers.welcome == kNone) co_return;
  // Counted in looks, since a node hears nobody while it is paused.
  Duration quiet{};
  for (Instant heard_at = kLongAgo; !co_await HasMark(store); co_await Sleep(kLookInterval)) {
    const Instant latest = old_peers.heard_at;
    const bool heard = std::exchange(heard_at, latest) != latest;
    quiet = heard || !leading() ? 0s : quiet + kLookInterval;
    if (quiet < kQuietTime) continue;
    std::ignore = co_await store.Create(std::string(kPeersMarkName), {}, Lane::kClient);
  }
  old_peers.welcome = kEnding;
  co_await Sleep(kNotice);
  old_peers.welcome = kNone;
  spdlog::info("every peer must now prove the password");
}

}  // namespace varve
