# A machine that was frozen with its clock gave stale reads

State: fixed

Cost: without a host clock or `--trust-clock`, each `LATEST`, `RECENT` and age read waits for a shared round trip to the leader and the store, there are no lulls, and such reads wait while the store is stopped. Peers have one more message.

**Found by** the work on wrong clocks, which wrote it into the guarantees as an exception. The review of
known bugs showed it on real processes.

**How it showed.** A node was stopped with its `CLOCK_BOOTTIME` for 8 s, as a virtual machine is when it is
paused or moved. Reads that waited in its sockets were answered at the thaw: `LATEST` on a leader, and
`RECENT` and `-1s` on any node, missed a write that was 8 s old.

**Cause.** The lease, lulls and the lag are all measured on that clock, and the node could notice the
freeze only from its next news of the cluster.

**Fix.** A node relies on those only if its clock is known to count a freeze: it has a host clock that has
never failed, or `--trust-clock`. Otherwise a read needs evidence from after it arrived (F11).

- The leader's proof is a record that was sent later and confirmed, or, while no record is on its way, a
  get that finds its next slot empty. Only a fence can be in that slot, and fences are never deleted, so one
  get is enough. With a record unconfirmed it is not: that record may have landed, been fenced after and been
  collected. The model finds that when `ALL_CONFIRMED` is left out.
- A follower's probe is answered at once, as before, and a `Proof` follows. Holding the reply back would
  have put the store's latency into the round trips that flow control reads as queues.
- `RECENT` also takes the store as its witness: the end of the log, with every record applied.
- An age needs a log that grows, since the end of a log that stands still says nothing of the time. So on
  such a node ages wait through a failover.

A follower that is cut off from an idle leader can wait up to a heartbeat for each `RECENT` read, because
only the next record confirms the last.

A failed reading of the host clock used to count as 1970. It is now no reading, and the node makes round
trips from then on. No real host clock was at hand to try that on.

**What remains.** An age counts on the cluster's clock. If a leader is frozen and nobody can take over, that
clock stands still with it until most wall clocks step it. `INFO` can understate the lag until the thawed
node's first news.

**Tests.** `tests/scenarios/reads/proofs_test.cc`, `tests/e2e/clocks/test_frozen_reads.py`, and `model/lease.pml` with
`FREEZES`. The simulator and the audit no longer excuse a stale read, or a wrong `FUTURE` or `TOOOLD`, after a freeze.
The older scenarios run with a trusted clock, since many of them rely on a lull or on a read's first View.
The simulator never sets the switch.
