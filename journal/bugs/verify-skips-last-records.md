# `verify` did not check the values of the last records

State: fixed

Cost: none

The second independent review of the operator's tools wrote a large value, killed the node before its next record, and removed the
blob. `verify` exited with 0, and a node then answered `CORRUPT`. It followed the log as a node does, so it saw only records that a later
one confirms. But the last ones may have been acknowledged, and the next leader's fence confirms them. It now inspects those too.

That exposed a miscount. If the last record commits a checkpoint whose root is not yet written, `verify` reads that checkpoint too, and
counted its values a second time: CI saw 300 for 150. The test was first made to wait for the root, which only hid it, and is now as it was.
The values of such a checkpoint are still read, since they may have been repacked, but are not counted.

Tests: `test_a_value_that_only_the_last_record_names_is_checked` and `test_a_value_is_counted_once_if_its_checkpoint_has_no_root_yet`
in `tests/e2e/durability/test_verify.py`.
