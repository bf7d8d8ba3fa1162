# Some dates are still inexact or refused

State: open

Cost: none yet

**Found** while [dates were made exact](../exact-dates.md), which has the options that lost.

| What happens | Cause | Test in `ExactDates` |
| --- | --- | --- |
| A date shows a write that was under way then, though a `LATEST` read up to 0.5 s later did not. | The calendar does not keep the moment of each confirmation. | `OpenBugShowAWriteThatLandedSoonAfter` |
| An old date lacks up to 1 s of writes, or is refused, as in 0.3.0. | The calendar keeps 512 lines. A failover or a stall takes a few, and a slewed clock dozens. Dates from before the upgrade have none. | `OpenBugBlurOnceHundredsOfLaterLinesCrowdThemOut` |
| On a store that lists whole seconds, as Amazon's does, dates get `ERR` from a leader's last undated commits until up to 1 s after them. That is about 2 s after a crash of every node, and less if the successor was following. | [No evidence](../exact-dates.md#whole-seconds-cannot-be-exact) tells a crash from a short freeze and a crash. | `OpenBugAreRefusedBesideACrashIfTheStoreListsWholeSeconds` |
| Dates in a leader's last 2 s lack writes or get `ERR` if its successor's wall clock is wrong. Two audits on a machine with ten times too much load met this, through elections that no fault had caused. | The successor has heard no other node yet, so it cannot tell whether its own clock or the store's is wrong. | `OpenBugAreLostBeforeAFailoverToANodeWithAWrongClock` |

From reading, the first is not limited to 0.5 s in three cases, which have no test. An age is read in the second after the write landed, before the log has dated it. Or the leader's clock is disputed.
Or the leader dies, and later records had landed long before the late one, whose date then looks like that of a repeated create.
