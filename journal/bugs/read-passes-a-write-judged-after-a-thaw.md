# A read at a thaw missed an overdue write that was judged just after it

State: fixed

Cost: none while no write is overdue. One that is now holds up the fresh reads that came after its arrival, and not only those after its verdict.

**Found by** an independent, model-made test of deadlines on real processes. Release 0.4.0 has it too, with or without deputies.

**How it showed.** A write reached the leader, which asked the store for its date, or its deputies for a vouch. The leader was frozen with its clocks while the answer was on its way. Four `LATEST` reads, sent 4.6 s past the deadline, waited in its sockets.
After the thaw all four lacked the write, which then committed: in 10 of 12 rounds without deputies, and 5 of 10 with `MAXTS` and two deputies.

**Cause.** The reads' look began first. Then the old answer arrived, and the write was judged by it. The look brought a new date, which showed the write overdue, but an overdue write held up only the looks that began after its verdict.
A verdict shows that the deadline had not passed when the time was read, and that is known only to be after the write's arrival.

**Fix.** An overdue write holds up every look that began after it arrived.

**Why the model missed it.** It had an overdue write hold up every read, which was more than the code did. It now has the moment, and fails without `F13_HELD_SINCE_ARRIVAL`.
The simulated store cannot show the store's half, since it tells its date as a request leaves, not as the reply arrives.

**Test.** `MaxTs.HoldsUpAReadThatCameBetweenAThawAndItsVerdict`. On real processes, 14 rounds over the three set-ups then had no such read.
