# Followers dismiss a sound panel in a store with no room

State: fixed

Cost: after such a dismissal, fresh reads wait for the store

**Found by** a model-made test of epochs and deputies.

**How it shows.** Another program takes all of the store's room, and the reserve's too. About 10 s later the leader steps down, and fresh reads get `LAGGING`, which deputies should prevent.

**Cause.** A knock that gets `kFull` counts as taken. So a follower dismisses the panel, and only then finds that it cannot claim. The leader has no room to name another.

**Fix.** A leader whose panel was dismissed stays for as long as looks find its gate open. Any claim still deposes it. To ask members for no promise until after the claim was not built, since it needs a new kind of message.

**Test.** `SoundPanel.OutlastsAStoreWithNoRoom`.
