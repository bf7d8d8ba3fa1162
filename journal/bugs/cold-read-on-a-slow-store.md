# The first `LATEST` read of uncached data fails on a very slow store

State: fixed

Cost: up to 4 MiB of index blocks are loaded after each pickup, and a starting node passes /readyz later

[The review of changed tests](../changed-tests.md) found it. It is new with sealed epochs. A commit now takes two requests, and leases no longer stretch,
so at 0.9 s a request the default lease always lapses. Even a node that trusts its clock then proves each read by a look. That and three cold blocks
outlast the 3.5 s that a read may take, so it gets `UNAVAILABLE`. The next try finds the blocks cached.

Two of those blocks are indexes. A pickup gave up on them after 1 s, and a start never loaded them. Both now go on in the background, for
tables that have no hash index, and `/readyz` waits for that once. A read then takes its look and one block. One that is sent to a node
which is still `warming`, or that needs more index than was loaded, can still run out of time on such a store.

`ColdCache.AnswersTheFirstLatestReadOnAVerySlowStore` shows it.
