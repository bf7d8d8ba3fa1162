# Dates are wrong while every clock is wrong together

State: no fix can exist; the guarantees assume it away

Cost: New dates are refused while the store's clock is off the cluster's, even if it is the store that is wrong.

**Found by** the work on wrong clocks.

**How it shows.** If the clocks are 5 minutes fast, a read by a true date gives the state of 5 minutes earlier.

**What was fixed.** The argument below was applied too widely. With a right store, the runs can be told apart, but the store had
no vote among three nodes, and lost it among two. Nodes often share a source of time. So the store now has a veto: it cannot move
the cluster's clock, but while it shows that to be over 1 s off, new dates are refused. S3's whole seconds can hide 1 s more.

**Why no more is possible.** A node's only evidence of the date is the wall clocks of the nodes and the store. Take a run
in which they are all right, and the same run 5 minutes earlier with all of them 5 minutes fast. Every node sees the same
readings and messages in both, so it gives the same answer to a read by date. That answer cannot be right in both, and
a refusal in both would refuse every date on every healthy cluster. The same holds for an age across a freeze of them all, and for
a restore while they are all slow.

**Tests.** `StoreClockAndDates`.

`StoreClockAndDates.GoByTheClocksIfTheStoreIsAsWrongAsEveryNode` checks that dates then go by those clocks. [Dates and ages](../dates-and-ages.md) has the proof.

A minority of followers with right clocks [is overruled](../disputed-dates.md#options-that-lost): `DisputedDates.OpenBugAreWrongIfOnlyOneFollowersClockIsRight`.
