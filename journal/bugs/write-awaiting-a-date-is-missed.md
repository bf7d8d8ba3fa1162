# With deputies, a read missed an overdue write that was still waiting for the store's date

State: fixed

Cost: fresh reads wait for the store, despite deputies, from the arrival of a write with `NOTAFTER`, and not only from its verdict. In a stall of the store, such a write holds them up until it is refused, after about 3 s.

**Found by** a model of deadlines, in a model-made review of release 0.4.0.

**How it showed.** A write with a deadline of 3 s reached the leader, which asked the store for its date. With the reply on its way, the leader and both deputies were frozen with their clocks for 7 s. After the thaw the deputies vouched for a `GET`, which lacked the write.
Then the old date arrived, the write was judged by it, and a later `GET` had it.

**Cause.** Only writes that had been judged sent reads to the store. A look at the store refreshes the date by which a write is judged, and a vouch does not.

**Fix.** A write counts from its arrival. Whether a vouch may prove reads is settled as it begins: the vouches that a leader asks for every 50 ms had settled it at their end.

**A second hole,** which only the model has shown. A follower's question takes its slot on arrival. If the write was applied between that and the look, nothing was out, so deputies answered, and no date showed that the write was overdue. A vouch now names a slot that
covers every write with a deadline that was applied before it began.

**Tests.** `LateLanding.IsNotJudgedByADateFromBeforeAReadThatLackedIt`, `tests/e2e/writes/test_frozen_panel.py`, and `model/deadlines.pml` without `F13_FROM_ARRIVAL` or `F13_UNDATED_SLOT`.
