# On MinIO, `verify` ignored anchors and latches, and could drop what it had found

State: fixed

Cost: a listing and about 20 gets for each `verify`

**Found by** a review of [anchors](../reported-absence.md), and a model-made test of the tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A store without its latches passed, though nobody could lead. | A mark that could not be read counted as not raised. | It reads the mark at the log's end, and the gate and rounds unless a candidate has begun on them. |
| So did one that nobody had yet led, as a tester of that fix found. | Its rounds are named in root 1, and not in the log. | It reads those, or only the last round if a candidate has begun. |
| A damaged anchor passed. A sound store whose highest root was out of date was called damaged, and its rows went unchecked. | It started from the highest root. | It checks each anchor, and starts where a node does. |
| One missing record hid all other damage. | A miss there is `UNAVAILABLE`, which threw the report away. | It names the record and goes on. Damage is printed whatever ends the run. |

It also warns of drives that are away. It cannot miss an anchor, since a leader of 0.3.0 writes none.

**Tests.** `tests/e2e/durability/test_verify_on_minio.py`.
