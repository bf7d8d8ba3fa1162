# A copy of a write could outlive its token inside a node

State: fixed

Cost: a token's row is kept for 210 s, not 105

Found by the independent review of the log. A copy that reached a node 57 s after its token's commit waited 38 s behind
unread replies and 12 s for a failover, and was applied again over a newer value. A node that was stopped again and
again for 4 s held a copy for 112 s.

The token's life allowed for one wait of 40 s where there are two in a row, and for no time on the way to the node. The
backlog was timed by counting inspections, which a throttled node makes seldom.

`base/limits.h` now lists every stage of a copy's life with its bound, and `kTokenLifetime` is their sum. The backlog is
timed by the clock. The clients' part of the budget is `kResendWindow` and `kDeliveryTime`.

Tests: `Token.OutlivesTheSlowestCopy`, and `test_a_backlog_is_timed_by_the_clock_on_a_node_that_seldom_runs` in
`tests/e2e/writes`. `LongFreeze` now derives its freeze from the token's life, since 135 s no longer
outlasts it.
