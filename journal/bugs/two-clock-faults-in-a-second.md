# Two faults of clocks in one second gave a wrong date or age

State: fixed before its release, but for what no server can tell

Cost: after a long freeze of the leader, short ages wait about 1 s

[A review](../dates-and-ages.md#a-review) found the first two, and a plain seed the third. Each needs a freeze of the leader's machine in the second that the log has not dated yet.

| Faults | Answer | Fix | Test |
| --- | --- | --- | --- |
| Most wall clocks leap ahead, the cluster's clock follows, and the leader freezes. | An age was too old by the freeze. The step hid it from the store's date. | A step that the timeline lacks counts for nothing against the store's clock. | `FreezeJustAfterAWrongStep` |
| The store's clock is slow. The leader thaws, writes and dies, and the store's clock is set right. | A date or an age was too new by the freeze, since the correction passed for time with no leader. | A record's date is converted by how far apart the clocks were both before and after. | `Restarts.ShowNoWriteFromAfterAFreezeIfASlowStoreIsSetRightMeanwhile` |
| A new leader's wall clock is far ahead, and it freezes before it has heard the others. | A date was 3 s too old. Its first reading of the store's clock was 1.5 s wide, and the later end capped the lower bound. | The earlier end caps it too. | `Dater.TakesNoLowerBoundFromAFastNodeThatTheStoreCannotBearOut` |

## What no server can tell

Let the store's clock stop with the leader's machine for 30 s. The leader thaws, writes, logs the confirmation and dies, and the store's clock is set right. Now take a run in which the leader writes and dies at once,
and nobody can reach the store for 30 s. The log, the records' dates and all later readings are the same, though the write came 30 s earlier. To refuse dates in both would refuse them after every
outage. So the guarantees assume that the store's clock does not stop with the leader's. If the leader lives for another second, most nodes' clocks show the freeze.
`DisputedDates.OpenBugShowALaterWriteIfTheStoresClockStoppedWithItsLeaders` is the first run.
