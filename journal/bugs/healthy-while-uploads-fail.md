# `status` says healthy while one folder of the store takes no writes

State: fixed

Cost: while a folder refuses, a node sends it one create and one delete a second, or fewer for objects of over 8 MiB

**Found by** a model-made test of the tools, which made `blobs/`, `tables/` and `roots/` read-only in turn.

**How it showed.** `varve status` exited with 0 in each case. With `blobs/`, every large value was refused meanwhile. With the other two, writes went on at first.

**Cause.** Whether the store takes writes was [judged by the log alone](healthy-while-no-write-commits.md).

**Fix.** `FailedCreates` sees the answer to each of a node's creates. A folder counts as refusing once a create that was sent a second after the first failure has failed too, while the store's id could be read.
`INFO` then names it in `varve_store_refuses`, and `status` fails. A node of 0.3.0 has no such field, and is judged as before.

No client need send another large value, so the node repeats a failed create with an object of its own. For a blob or a table that is as large as the one that failed, since a proxy may refuse by size.

| Rejected, on paper | Why |
| --- | --- |
| Forget a failure after some time | `status` would be wrong for that long after a repair, and wrong again once it had passed with none. |
| Always probe every folder | It costs every sound cluster requests, and small probes pass a limit on size. |

So a refusal shows only once the node has had something to write there.

**Tests.** `tests/e2e/operating/test_partly_writable_store.py` and `tests/custody/failed_creates_test.cc`.
