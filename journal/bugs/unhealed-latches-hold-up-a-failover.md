# After one server of MinIO had been down, another's outage left no leader

State: fixed before its release

Cost: the leader sends two more `HEAD`s a second, on stores with latches

**Found by** a model-made test of [latches](../latches.md).

**How it shows.** One of three servers is down while the lead moves. Long after it is back, another is stopped, and the next failover waits for it.

**Cause.** The epoch's start and rounds were written without the first server. Nothing read them afterwards, so MinIO never healed them.

**Fix.** The leader asks for each of them every 9 s. A second outage that comes sooner than that still holds a failover up.

**Test.** `test_what_a_successor_needs_is_healed_once_a_drive_is_back`.
