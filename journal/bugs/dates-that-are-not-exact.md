# Some dates are still inexact or refused

State: open

Cost: none yet

**Found** while [dates were made exact](../exact-dates.md), which has the options that lost.

| What happens | Cause | Test in `ExactDates` |
| --- | --- | --- |
| A date shows a write that was under way then, though a `LATEST` read up to 0.5 s later did not. | [No log can hold](../exact-dates.md#a-write-under-way-cannot-be-exact-for-free) the moment of the last confirmation before a crash. | `OpenBugShowAWriteThatLandedSoonAfter` |
| An old date beside a failover or a stall gets `ERR`. | The calendar keeps 512 lines, since every change of the state logs it whole. A failover or a stall takes a few, and a slewed clock dozens. Then the closest old lines are joined. They used to be dropped, and their dates then lacked writes. | `OpenBugAreRefusedOnceHundredsOfLaterLinesCrowdThemOut` |
| A date from before the upgrade is as inexact as its release made it: it can lack 1 s of writes, or after 0.1.0 show as many later ones. | Those releases logged no better evidence. To shift the date would only swap one error for the other. | None |
| On a store that lists whole seconds, as Amazon's does, dates get `ERR` from a leader's last undated commits until up to 1 s after them. That is about 2 s after a crash of every node, and less if the successor was following. | [No evidence](../exact-dates.md#whole-seconds-cannot-be-exact) tells a crash from a short freeze and a crash. | `OpenBugAreRefusedBesideACrashIfTheStoreListsWholeSeconds` |

From reading, the first is not limited to 0.5 s in two cases, which have no test. The leader's clock is disputed. Or the record landed in time, and the leader confirmed it late and died before its next batch.
