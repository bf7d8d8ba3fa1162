# After slow replies from the store, near deadlines are refused for a minute

State: open

Cost: none yet

**Found by** a model-made test of the core, with one node on MinIO and right clocks.

**How it shows.** A proxy held each reply for 2 s, for 16 s. For 60 s after that, a write with 2 s left got "`OVERLOADED` by the store's clock the leader's has lost up to 3207 ms".

**Cause.** A held reply's date reads low by its delay. `LostTime` keeps the highest lead of each 5 s, and counts from the lowest of those.
So one period with only slow replies made each true reading after it look like a loss.

**A fix that was undone** is kept as [a patch](../patches/slow-replies-are-no-lost-time.patch). On MinIO it refused in none of three runs, and the old code in both of two. Each period also keeps what the lead was at least. That is the earlier lead, less the steps and the possible drift of the cluster's clock, as far as the reading's delay allows.
Once a reading takes under 0.4 s, the periods count by that.

**What lost.** To correct the periods at once. After a freeze within the spell, a low reading is then compared with a corrected one, and the delay hides the loss. A write committed in `SlowReplies.HideNoFreezeWhileTheyLast`.
On paper, to count from a reading's upper bound: a request that is held on its way there raises that above the true lead.

**Why it was undone.** If the store's clock is set back during slow replies, and the leader's machine freezes in the same spell, the loss counts as up to a reply's delay less, so a write could pass late.
A refusal is the lesser harm. That seems to come with any fix: a clock that goes back, with a freeze that undoes it, gives the same readings as a spell of delays.

**What the patch leaves,** from reading the code. The allowance for drift is 1%, so a spell of more than about a minute can still be followed by refusals.
So can one on a store whose clock is seconds fast, since the timeline's bounds are then taken at their low end.

**Tests.** `SlowReplies.OpenBugAreTakenForLostTime` is expected to fail. The rest of `SlowReplies` checks that freezes still count.
