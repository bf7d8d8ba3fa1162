# Short freezes added up in reads by age, if the lead changed between them

State: fixed

Cost: none

**Found by** a tester of the fixes for clocks.

**How it showed.** All nodes were frozen with their clocks for 1.7 s, eight times, with a `STEPDOWN` after each thaw. `GETAT -8s` then gave a value that had
been replaced 17 s before.

**Cause.** One leader adds short losses up, against a bound on the store's clock that rises only by the allowed drift. But what it left
[for its successor](age-after-takeover-in-a-dispute.md) rose with each loss, and the successor began a new bound. So each reign forgave up to 2 s more.

**Fix.** The log keeps the bound itself, and a new leader's watch goes on from it. That also replaces the separate test that a new leader made.

**Test.** `TakeoverDuringADispute.DoesNotForgiveShortFreezes`.
