# A freeze that made fast clocks right let a write pass its deadline

State: fixed

Cost: when a store's slow clock is set right, writes with nearer deadlines than that step get `OVERLOADED` for a minute

**Found by** the simulator, seed 12042049 with `--failing-minio` at f5c8a4c4.

**How it showed.** A `LATEST` read missed a write whose deadline had passed for its client, and the write then committed.

**Cause.** Every node's clock was 4 s fast, and the cluster's followed them. Freezes then cost it nearly 5 s, which left it within a second of the store's.
`LostTime` ignored any gain of the store's clock that ended in agreement, taking it for a store that had been set right.

**Fix.** That exception is gone. A node reads the same in both cases, so it must assume the worse.

**Test.** `LateLanding.IsRefusedThoughTheFreezeHasMadeFastClocksRight`.
