# A slow burst widened a follower's link window

State: fixed

Cost: after a long wait for a reply, the window takes a few round trips to grow again

A model found it by running the scenarios with other seeds. On a narrow link into the leader, a burst that had taken a second counted as carried in
300 ms. The follower then sent another as large. Hundreds of writes got `UNKNOWN`, and a pin's renewal or a read waited for over a second.
[The window now scales what was carried by its time](../narrow-links-for-any-seed.md).

Tests: `LinkWindow.CreditsASlowBurstAtItsTrueRate`, and `IntoTheLeaderCarriesWhatItCanAndPassesProbes`.
