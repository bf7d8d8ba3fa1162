# A node's note stopped showing a rollback once another node had checkpointed

State: fixed

Cost: One listing when a node starts after its noted record was collected.

The second independent review of the operator's tools found it. A noted record that was missing passed for collected if the newest checkpoint's cut was at a later slot, whoever had written those slots.

If the checkpoint really holds the record, its epoch went on from it, to a later record or to a fence, which is never deleted. So the node now also needs a later name in that epoch's directory.

Tests: `IsNotHiddenByAnotherLeadersCheckpoint` in `tests/custody/rollback_test.cc`, and `test_a_note_shows_it_after_another_node_has_checkpointed` in `tests/e2e/durability/test_rollback.py`.
