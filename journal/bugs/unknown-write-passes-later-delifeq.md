# A write that got UNKNOWN committed after a later DELIFEQ

State: fixed

Cost: one empty commit before the first such command after an UNKNOWN

Found by the independent review of the clients. With a long lease and a stalled store, `SET lock mine NX` got `UNKNOWN`,
`DELIFEQ lock mine` gave 0, and then the `SET` committed.

A command whose condition was false sent the leader nothing, so it was only a read. A connection now remembers that a
commit of its is in doubt until a later one has committed. While one is, a transaction that may write first sends an
empty commit, which the leader judges after the earlier one, and reads only then. That covers every source of `UNKNOWN`,
a node's skip over the log too, which was not tested by itself.

Test: `test_a_false_condition_does_not_pass_a_write_that_got_unknown` in `tests/e2e/writes/test_transactions.py`.
