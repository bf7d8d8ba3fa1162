#include "custody/old_peers_watch.h"

#include <gtest/gtest.h>

#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

using enum OldPeers::Welcome;

TEST(OldPeersWatch, EndsTheWelcomeForGoodOnceALeaderHasHeardNoneForAnHour) {
  Sandbox box;
  OldPeers peers;
  bool leading = false;
  box.Run(LookForPeersMark(box.store(), peers));
  TaskScope scope;
  scope.Spawn(WatchOldPeers(box.store(), peers, [&] { return leading; }));
  box.RunFor(2h);
  leading = true;
  box.RunFor(50min);
  peers.heard_at = Now();
  box.RunFor(50min);
  EXPECT_EQ(peers.welcome, kFull);
  box.RunFor(20min);
  EXPECT_EQ(peers.welcome, kNone);

  OldPeers after_restart;
  box.Run(LookForPeersMark(box.store(), after_restart));
  EXPECT_EQ(after_restart.welcome, kNone);
}

}  // namespace
}  // namespace varve::sim
