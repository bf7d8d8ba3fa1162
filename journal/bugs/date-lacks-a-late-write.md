# After a stall and a failover, a date lacked writes while half of the clocks were fast

State: fixed

Cost: while the clocks disagree by over 1 s, dates during such a stall get `ERR`

**Found by** the simulator (seed 17064750 at 25b865fd).

**How it showed.** Two of four nodes' clocks were minutes fast, and the store's was right. The store held a record for 8 s, and its leader gave up. A date 0.7 s after the record landed gave the state from before it,
without a later write that had been acknowledged by then. By the logged bounds, all dates in the 0.9 s after the landing would.

**Cause.** When nodes seem fast, a span's lower bound on the date lies up to 1 s above the store's. Readers make up for that by taking in the store's bounds too.
But `TrueLead` drops those if they are over 1 s from the date's, which it takes to mean that the store's clock has been set right. Here the next leader's bounds for the late batch were 8.7 s apart for another reason.
The store's were narrow, and so were held to the batch's close. The date's were wide, and so went by its landing, with that second added.

**Fix.** `Dater::Inherited` no longer puts the earliest date of a landing after the store's. And the store's bounds are dropped only from a span whose own are narrow, which mends wide spans that are already logged.

**The first attempt** was that second change alone. It left the bug if most nodes were between 1 and 2 s fast, since the date's bounds are then narrow.

**Tests.** `DatesAfterALateWrite.*`, one for each change, which fails without it. The seed passes with the second change on the same schedule. It was not tried on real processes.
