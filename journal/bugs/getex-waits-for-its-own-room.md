# `GETEX` of a large value waited for memory that it held itself

State: fixed before its release

Cost: a transaction that changes the expiry of over 32 KiB of values reads them twice

A [model-made review](../review-of-four-features.md) found it. A change of expiry copies a large value, and the copy waits for room among the reads. A transaction kept its own read's room meanwhile.
With default buffers, `GETEX` of 48 MiB always got `UNKNOWN`. Twelve clients with 10 MiB each failed 18 times in 36. The copy's time was not allowed for either.

Such a transaction now gives its room back, commits, and then reads its replies, as one that has met a conflict does. All 36 succeed, and so does 64 MiB.

Test: `test_a_value_that_fills_the_room_for_reads_can_be_read_and_renewed` in `tests/e2e/writes/test_expiry.py`.
