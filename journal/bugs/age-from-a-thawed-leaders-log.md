# A follower counted an age from the first records of a leader that had thawed

State: fixed

Cost: on a follower with no trusted clock and no reply from its leader, an age waits for four records, where it waited for one
or two. With an idle leader and the default lease that is up to 1 s. A slow store adds about ten of its requests, so at 0.3 s such an age gets `LAGGING`.

**Found by** its developer, from reading the fix for [ages after a freeze](age-after-whole-cluster-freeze.md).

**How it showed.** In simulated time, a leader was frozen with its clocks for 6.5 s, and nobody took over. Just after the thaw, `GETAT -1s`
on a follower gave a value that had been replaced over 6 s before. The follower either was cut off from the leader, or had a host's clock
while the leader had none.

**Cause.** The leader learns of the freeze from the store's date, which comes with the answer to a request. Its first records after
the thaw bear the old time. It vouches for none of them, but a follower took any growth of the log as news of the time.

**Fix.** The log tells the time only through a batch that would tell of a loss. `ClockTrail` follows three steps: a slot is found unwritten,
a record is begun once that slot is confirmed, and a batch is closed once that record is. A follower with no trusted clock needs such a trail, or a proof, from after the
read arrived, and one with a trusted clock from the last 5 s. This replaces the wait of 1 s for a leader that had lately answered. An epoch's second
batch is no longer closed before it can be sent, since the trail relies on that.

**The same mistake elsewhere.** A cut-off follower with a trusted clock counted on from what the leader had told it before the freeze. Its
ages were then too young by the whole freeze, for as long as the cut lasted. The first cure, to drop a time from before the point where ages stop,
[missed short freezes](age-too-young-on-a-cut-off-follower.md).

| Option | Verdict |
| --- | --- |
| Two steps, not three | Wrong. A directory gives its date when a create begins, so a record that appears after the thaw can bring a date from before it. |
| The leader holds back `confirmed` until the loss is told | Not built. Pushes would have to wait too, and L6 relies on that field. |
| The follower compares the log with the store's date | Not built. It could not tell a freeze from a wrong clock in the store, under which ages are still served. |

**Tests.** `OnlookerOfAFreeze` and `FollowerThatWasCutOffBeforeAFreeze`. The follower that hears its leader passed at first without the fix. The
simulated store gives its date at once, so the test needs a write that is waiting at the thaw.
