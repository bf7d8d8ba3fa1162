# A leader checked its batch only once it was durable

State: fixed

Cost: the leader makes one more pass over each batch's keys, which was not timed

**Found by** a model-made review, from reading. No input is known that makes an unsound batch.

**Cause.** `CanFollow` ran only as a record was applied. A slip in the clocks' arithmetic would have left a record at which every node stops, even after a restart.

**Fix.** `Sequencer::Seal` makes the same check before the write. The leader then aborts, and another takes over a sound log. Stepping down quietly would hide the slip from the simulator.

**Test.** `UnsoundBatch.EndsItsLeaderBeforeItReachesTheLog`, with a planted bug.
