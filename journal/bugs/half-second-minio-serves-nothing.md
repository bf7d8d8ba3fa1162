# A MinIO that takes 0.5 to 1 s over a request serves nothing at the default lease

State: open

Cost: none yet

**Found by** the review of the fixes for slow stores. c7f69b5 served such a store.

**How it shows.** With every request delayed by 0.55 s, three nodes refused all requests, and the log asked for a longer lease. At 0.2 s, writes
resumed 6.9 s after the leader was killed, where c7f69b5 took 3.7 s.

**Cause.** [The fix for a vanishing drive](minio-drive-vanishes-under-create.md) reads the store's id after each create. The log's writer times both as
one request, and at 1 s it takes its own way to the store to be at fault, and stretches no lease (F12). The simulated store never needs
that reading, so no scenario had met it. The loss that the reading prevents is worse, so it stays.

**Not yet tried.** Doubling that limit for such a store, with the reading added to the simulator.

**Test.** `test_a_minio_that_takes_under_a_second_is_served` is expected to fail.
