# A cut-off follower on a far store refuses reads by age

State: fixed

Cost: none

**Found by** a tester, with MinIO behind a proxy that delayed each request by 0.3 s, and a lease of 5 s.

**How it shows.** A follower that could not reach its peers gave `LAGGING` for 26 of 26 ages, but for only 1 of 16 `RECENT` reads. No answer is wrong.

**Cause.** Such a node learns the time from the log alone, and needs a batch that would have told of a freeze of the leader. `ClockTrail` follows three of the
leader's creates for that, one after the other, and the follower's own gets come on top. That takes longer than a read may wait.

**Why it stayed open.** No fix was built. Each step of the trail is needed, or an age can be too young after a freeze (F9). Evidence from before the read
arrived will not do either, since the follower's own machine may have been frozen since.

**Fix.** The store's answer to the follower's own look at the log has the store's date, which shows any freeze. So an age needs only what `RECENT` needs, and the trail is gone.
See `AgeOnACutOffFollower.IsServedFromAFarStore`.
