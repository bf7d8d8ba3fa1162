# An export could not pass a value that took over 6 s to fetch

State: fixed

Cost: a read on a dead connection to a live node waits 134 s, not 6 s

The independent review of the command-line tools gave the nodes 50 Mbit/s to their store. The scan gave up on a 64 MiB
value after 6 s, and each retry began the fetch anew.

While `RANGE` or `GETAT` is unanswered, the client now pings the node on another connection, and waits for as long as
that is answered, up to the time that a node allows for the largest read. A longer timeout alone would have slowed every
failover. Doubling it would have thrown away the first fetches.

Tests: `ScanWaitsForAPageThatALiveNodeIsSlowToFetch` and `NodeThatAnswersElsewhereIsWaitedForButNotForEver` in
`tests/client/client_test.cc`.
