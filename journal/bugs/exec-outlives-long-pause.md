# A large transaction that waited through a long pause was applied

State: fixed

Cost: after a pause of over 5 s, a connection with 16 KiB waiting rests for 0.25 to 1 s, and a transaction that was open across the pause gets `LAGGING`

The third independent review of the clients found it. A node was paused for 12 s. ioredis sent it a transaction of 300 KB, timed out, kept
its connection, and wrote a newer value at another node. At the thaw the transaction committed over that. It took over 90 KB, and a link with any
real round trip. A plain `SET` behind 200 KB of reads got through as well.

Input counted as stale until the socket had been empty once. But a full window leaves the tail in the client's machine, and the socket is
empty for the round trip in which the window opens. Each request was judged by its own first byte, and queued ones not at all, so the `EXEC` looked fresh.

A transaction is now as old as its `MULTI`, however slowly the rest arrives. And the node already read on after a backlog, to see a close behind it: all
that comes in that time is now stale too. It answers nothing meanwhile, or a write that a client sent again at once would be refused again. The
node also looks for a pause before it runs any input, and no longer only before a write, since reads could use up the backlog first.

A separate write that begins over 1 s of transfer behind the backlog is still taken for fresh. It cannot be told from the next write of
a client that never stops sending: see [what no server can close](abandoned-write-commits-later.md#what-no-server-can-close).

Tests: `test_a_transaction_is_as_late_as_its_first_part` and `test_a_write_that_a_long_pause_left_behind_a_full_window_is_refused` in
`tests/e2e/writes`.
