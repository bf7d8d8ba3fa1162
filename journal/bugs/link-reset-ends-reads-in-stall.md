# A reset of a deputy's link ends fresh reads in a stall

State: fixed

Cost: none

**Found by** a model-made test of epochs and deputies.

**How it shows.** The store stalls, and one deputy's connections are reset once. If there is a spare follower, fresh reads get `LAGGING` until the store is back, though every node is up.

**Cause.** `Deputies::Review` dials the spare in place of the seat's holder. The new panel needs a record that the store will not take, and the old one lacks a link.

**Fix.** A link lives as long as the last record names its process, and dials again if it breaks. A vouch also answers the earlier questions that had gone to the stalled store.

A link that breaks in the moment in which the stall begins can still end the reads. The record that names others has then been sent, so the old panel must not be asked.

**Test.** `SoundPanel.OutlastsTheResetOfALinkInAStall`.
