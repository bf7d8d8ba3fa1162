# A copy from before the first leader became a second cluster

State: fixed, but for a store that an earlier release made or took over

Cost: a store that is moved before its first leader needs one `varve takeover --store-has-moved` too. `init` and `restore` make one more listing on S3.

**Found by** a [model-made review](../review-of-the-loss-fixes.md).

**How it showed.** A backup was restored, and the folder was copied for staging before any node had started. A node led on each, with one cluster id, and both inserted the same key.

**Cause.** Only leaders recorded the store's place. So there was none after `init` or `restore`, and a takeover voided the last one.

**Fix.** Whoever makes a store or takes it over records its place, and nodes and tools compare the last one on record.

| Writer | Where | What 0.4.0 does with it |
| --- | --- | --- |
| `init`, `restore` | The first checkpoint's state, in the field that leaders use, as epoch 0 | Compares it as a leader's |
| `takeover`, `upgrade`, or a node that wins an epoch and may not lead | The part in the record that leaves the epoch vacant, which was empty | Discards it at the next start, as it does any unfinished batch |

A new optional field of the record was the other choice for a takeover. It would have added a byte to every record that has latches, for the sake of one record in a rare epoch.

**What is left.** A takeover records no machine, since it may be run before a disk is moved. The first try recorded one, and a test of such a move failed.
So an image of a whole disk passes on any machine until the next leader. A takeover that dies between its start and that record leaves no place. It has not reported success, and running it again records one.

**Tests.** In `tests/e2e/durability/test_own_store.py`: `test_node_on_a_copy_from_before_the_first_leader_does_not_lead` and `test_node_on_a_copy_of_a_new_bucket_store_does_not_lead`. All four cases fail without the fix.
`test_previous_release_serves_what_this_one_took_over`, in `tests/e2e/operating/test_upgrade_guards.py`, shows that 0.4.0 reads the record.
