# Some dates are still inexact or refused

State: open

Cost: none yet

**Found** while [dates were made exact](../exact-dates.md), which has the options that lost.

| What happens | Cause | Test |
| --- | --- | --- |
| A date shows a write that was under way then, though a `LATEST` read up to 0.5 s later did not. | [No log can hold](../exact-dates.md#a-write-under-way-cannot-be-exact-for-free) the moment of the last confirmation before a crash. | `OpenBugShowAWriteThatLandedSoonAfter` |
| An old date beside a failover or a stall gets `ERR`. | The calendar keeps 512 lines, since every change of the state logs it whole. A failover or a stall takes a few, and a slewed clock dozens. Then the closest old lines are joined. They used to be dropped, and their dates then lacked writes. | `OpenBugAreRefusedOnceHundredsOfLaterLinesCrowdThemOut` |
| A date from before the upgrade gets `ERR`, as does one near a write while the clocks disagree. | [No evidence](../disputed-dates.md) says which side of the date the write lies on. | `test_a_date_from_before_the_upgrade_is_served` and `DisputedDates.OpenBugAreAllRefusedOnABusyClusterIfTheStoresClockIsALittleOff` |
| If every clock is set back, earlier dates get `ERR`. | Nothing shows whether they were fast before or are slow now, nor since when. | `OpenBugAreAllRefusedOnceEveryClockIsSetBack` |
| One fast clock at a `restore` leaves timestamps ahead of the date for 200 times its error. | It may be the only right one, and the old cluster may have used every timestamp up to it. | `test_a_fast_clock_at_a_restore_leaves_no_timestamp_ahead` |
| On a store that lists whole seconds, as Amazon's does, dates get `ERR` from a leader's last undated commits until up to 1 s after them. That is about 2 s after a crash of every node, and less if the successor was following. | [No evidence](../exact-dates.md#whole-seconds-cannot-be-exact) tells a crash from a short freeze and a crash. | `OpenBugAreRefusedBesideACrashIfTheStoreListsWholeSeconds` |

Dates are also refused if a leader dies [without logging a write's confirmation](../dates-in-doubt.md).
