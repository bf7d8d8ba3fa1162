# `verify` did not check the values of the last records

State: open

Cost: none yet

The second independent review of the operator's tools wrote a large value, killed the node before its next record, and removed the
blob. `verify` exited with 0, and a node then answered `CORRUPT`. It followed the log as a node does, so it saw only records that a later
one confirms. But the last ones may have been acknowledged, and the next leader's fence confirms them.

Commit dd2ff50 inspected those too. It was undone because `test_verify_does_not_visit_blobs_one_by_one` then counted 300 values for 150: those of the
log, and again those of a checkpoint that no root named yet. It needs each value counted once.

`test_a_value_that_only_the_last_record_names_is_checked` in `tests/e2e/test_verify.py` shows it.
