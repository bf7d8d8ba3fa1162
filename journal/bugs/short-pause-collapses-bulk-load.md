# After a short pause, bulk loaders slowed a node's writes 300 times

State: fixed

Cost: with over a quarter of `--client-buffers` in use, a close behind a large backlog is seen only when its writes have begun to run

The third independent review of the clients found it, in [the fix for a close behind a backlog](abandoned-write-commits-later.md). With 256 MiB of buffers
and 24 loaders, a pause of 1.5 s took writes from 300,000 a second to 900, for 8 to 30 s.

While it holds writes after a pause, each connection reads up to 8 MiB ahead. Together they stopped only just past half of the buffers. From there each
connection runs one write at a time, so the excess drained by one small request for each commit.

That reading now stops at a quarter.

Test: `test_reading_on_after_a_pause_does_not_make_memory_tight` in `tests/e2e/limits/test_full_buffers.py`.
