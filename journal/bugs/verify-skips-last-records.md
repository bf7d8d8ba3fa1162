# `verify` did not check the values of the last records

State: fixed

Cost: none

The second independent review of the operator's tools wrote a large value, killed the node before its next record, and removed the
blob. `verify` exited with 0, and a node then answered `CORRUPT`. It followed the log as a node does, so it saw only records that a later
one confirms. But the last ones may have been acknowledged, and the next leader's fence confirms them. It now inspects those too.

`test_a_value_that_only_the_last_record_names_is_checked` in `tests/e2e/test_verify.py` shows it.
