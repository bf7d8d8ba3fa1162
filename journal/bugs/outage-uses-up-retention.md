# An outage used up the retention and expired pins

State: fixed

Cost: history and pins are kept longer by the length of each outage and failover

**Found by** model-made tests of release 0.3.0.

**How it showed.** The store was read-only for 30 s under running nodes, with a retention and a pin of 20 s. Reads then got `TOOOLD`, and `REPIN` got `NOPIN`. A stall under deputies did the same with no change of leader.

**Cause.** The steady clock ran on from the last batch that the node had read, though nobody could renew a pin.

**Fix.** A leader logs the time from the last batch to its own first, and any silence of its own past 1 s, as a standstill. Each live pin is extended by it, and the retention skips it.
The steady clock itself is unchanged, since writes' deadlines and ages need it to run.

The first attempt skipped the whole of any silence over 2 s. In 3 simulated runs of 3,000 the horizon then stopped, probably as every batch took that long.

**Test.** `Standstill.UsesUpNoRetention` and `Standstill.ExpiresNoPin`.
