# A copy of a stopped cluster, or one from just after an election, became a second cluster

State: fixed

Cost: every move of a store needs one `varve takeover --store-has-moved`, and so does a copied folder of `varve up`. A node waits while MinIO's listing lacks the object `cluster`.

**Found by** a model-made triage of the known bugs. [The first fix](copy-of-store-joins-cluster.md) had listed these copies as passing.

**How it showed.** On real processes, the original and the copy each inserted the same key.

**Cause.** A node compared its store's place with the one in the log, but let three cases through.

| Case | Why it had been let through | Now |
| --- | --- | --- |
| The last leader handed over | So that a move needed no command. That made a fork the default for anyone who copies a stopped store. | Compared like any other |
| The logged place was from an earlier epoch | So that a takeover's empty epoch accepted the copy. But every new leader's epoch looks like that until its first batch is confirmed. | Only a takeover since the logged place counts. |
| The leader had not found its place, and logged none | So that a short listing kept no node down | The node waits for it, as it does for the store's id. |

The first design exempted a store only while its newest epoch was the takeover's. Then the first leader after a move would lock every node out again, if it died between its start and its first batch.
So the tail of the log remembers the last takeover's epoch, and that is compared with the epoch of the logged place.

**What is left.** An image of a whole disk passes. So did a store with no leader yet, until [its maker recorded its place](fresh-copy-forks.md). Any takeover accepted a copy, until [that was refused too](any-takeover-accepts-a-copy.md).
And an operator can still start the original after saying that it has moved.

**Tests.** In `tests/e2e/durability/test_own_store.py`: `test_a_stopped_cluster_and_its_copy_do_not_both_take_writes`, `test_node_on_a_copy_from_just_after_an_election_does_not_lead`,
`test_node_waits_until_the_store_shows_its_place` and `test_a_move_outlasts_the_death_of_the_first_leader_after_it`.
