# One prompt answer kept a slow deputy on the panel

State: fixed

Cost: none

**Found by** `Vouching.ASlowDeputyIsReplaced`, when other changes moved its schedule. Its deputy runs for 1 ms in 101.

**Cause.** Any answer that came in time set the count of lateness back to zero.

**Fix.** The count falls only as fast as it rises. That alone was not enough, since every second thaw ended with a prompt answer. So time counts as late while a request is overdue, too.

**Test.** That scenario, unchanged.
