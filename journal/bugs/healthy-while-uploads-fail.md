# `status` says healthy while one folder of the store takes no writes

State: open

**Found by** a model-made test of the tools, which made `blobs/`, `tables/` and `roots/` read-only in turn.

**How it shows.** `varve status` exits with 0 in each case. With `blobs/`, every large value is refused meanwhile. With the other two, writes go on at first.

**Cause.** Whether the store takes writes is [judged by the log alone](healthy-while-no-write-commits.md).

**Attempts.** None, for lack of time. A node would have to report a kind of write that keeps failing, and to notice its repair even if no client sends another.

**Test,** expected to fail: `tests/e2e/operating/test_partly_writable_store.py`.
