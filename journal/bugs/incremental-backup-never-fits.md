# An incremental backup asked for more than a node's buffers hold

State: fixed

Cost: none

The independent review of backups found it.
After many small changes a fetch asked for 256 values, and if those were large the node answered `OVERLOADED`. The same request was
sent again for 30 s, and the next backup did the same.

A fetch of several values now gets one try. After any failure its keys are fetched one at a time, with the usual retries.

Test: `test_changes_are_fetched_in_pieces_that_fit_the_node` in `tests/e2e/backup/test_backup_races.py`.
