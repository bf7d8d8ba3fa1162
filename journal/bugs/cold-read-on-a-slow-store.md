# The first `LATEST` read of uncached data fails on a very slow store

State: open

Cost: none yet

[The review of changed tests](../changed-tests.md) found it. It is new with sealed epochs. A commit now takes two requests, and leases no longer stretch,
so at 0.9 s a request the default lease always lapses. Even a node that trusts its clock then proves each read by a look. That and three cold blocks
outlast the 3.5 s that a read may take, so it gets `UNAVAILABLE`. The next try finds the blocks cached.

A cure would fetch the blocks while the read waits for its proof. `ColdCache.OpenBugFailsTheFirstLatestReadOnAVerySlowStore` shows it.
