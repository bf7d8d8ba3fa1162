# A store that became unsafe under a running cluster was used for good

State: fixed

Cost: A leader makes 34 small creates every 30 s, and 130 after an outage, outside the log's lane.

The journal of the trial listed this. A MinIO pool that was added later was never noticed, and very unequal pools could pass the one trial at the start.

A leader now repeats eight races every 30 s, and all 32 once the store is back from an outage, since MinIO must restart to take a pool. It exits if two creates win. That makes 23,000 races a day, so unequal pools are found too,
and a store that was full at the start is tried as before. No trial can protect the writes that come before it: those are at risk only if two nodes race for one slot in that time.

Test: `test_a_leader_ends_once_its_store_has_become_unsafe` in `tests/e2e/durability/test_unsafe_stores.py`.
