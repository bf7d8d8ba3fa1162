# Followers dismiss a sound panel in a store with no room

State: fixed

Cost: after such a dismissal, fresh reads wait for the store

**Found by** a model-made test of epochs and deputies.

**How it shows.** Another program takes all of the store's room, and the reserve's too. About 10 s later the leader steps down, and fresh reads get `LAGGING`, which deputies should prevent.

**Cause.** A knock that gets `kFull` counts as taken. So a follower dismisses the panel, and only then finds that it cannot claim. The leader has no room to name another.

**Fix.** A leader whose panel was dismissed stays for as long as looks find its gate open. Any claim still deposes it. To ask members for no promise until after the claim was not built, since it needs a new kind of message.

**Test.** `SoundPanel.OutlastsAStoreWithNoRoom`.

## A claim could still win the race for room

The case on real processes still failed in two runs of four. The leader and the candidates free crumbs of the reserve, and a claim sometimes got one before the other program did. That deposed the leader, and no start then found room.

**Fix.** A candidate that still hears a leader with a panel greets it before it claims. If the leader says that its own creates find no room, the candidate makes what room it can, and neither dismisses nor claims. A leader that has lost the store stops saying so within 2 s. So fresh reads also keep their speed.

**What lost.** To count a knock that gets `kFull` as not taken: a knock can find a crumb too.

**Test.** `SoundPanel.OutlastsAStoreWithRoomOnlyForAClaim`.
