# A store whose servers disagreed on the date flooded the leader's log

State: fixed

Cost: none

**Found by** a tester of the fixes for clocks, as a lead: 1,449 warnings in 50 s.

**Cause.** Each answer from the server that was over 2 s ahead looked like a freeze, and drew a warning. Where the store is one of two voters, each also
opened a new dispute, since only an objection that outvoted nobody was remembered.

**Fix.** The warning comes at most every 10 s, and names this cause too. Every objection of the store's stands for its 3 s.

Most ages are still refused on such a store, on purpose. A date that jumps forward is all that shows a freeze, and to overlook jumps
as large as those seen before would hide freezes of that length.

**Test.** `StoreWhoseServersDisagree`.
