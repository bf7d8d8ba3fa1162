# A reset of a deputy's link ends fresh reads in a stall

State: open

Cost: none yet

**Found by** a model-made test of epochs and deputies.

**How it shows.** The store stalls, and one deputy's connections are reset once. If there is a spare follower, fresh reads get `LAGGING` until the store is back, though every node is up.

**Cause.** `Deputies::Review` dials the spare in place of the seat's holder. The new panel needs a record that the store will not take, and the old one lacks a link.

No fix has been tried.

**Test.** `SoundPanel.OpenBugStopsReadsInAStallOnceADeputysLinkIsReset`.
