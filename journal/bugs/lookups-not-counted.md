# The lookups of conditional writes were in no budget

State: fixed

Cost: a connection has at most about 1,500 uncached lookups under way, and a leader 8,192 of its own, past which a write gets `OVERLOADED`

The work on [reads' memory](../read-memory.md) left it. Each lookup had a reservation of its own, and a small one is free.
So they were bounded only by 4,096 writes for each connection, and the leader's own were not charged at all.

A connection's lookups now share the allowance of pipelined reads. One that finds no room waits for an earlier one to end.
Letting it fail was rejected: the leader would then make the connection's lookups one after another. The leader charges its own
to a limit of 64 MiB.

The first version did just that by another way, as the independent review of the fix found. The connection went on taking requests,
whose wait for room used up their second for a lookup. They all went to the leader, and most of a pipeline of 4,000 got `UNKNOWN`.
A connection now takes no request while one of its lookups waits, so the pipeline is slowed instead.

Two more things were listed with this, and neither grows with load. The manifest is 3 MiB for 3 TB. What a node serves to a
peer is limited to 32 MiB for each link, past which it hangs up. They have no budget, and the limits in `docs/commands.md` now name them.

Tests: `ColdLookups.AreChargedAndWaitForRoom` and `AreLimitedAtTheLeader`, and the one of uncached keys in
`tests/e2e/limits/test_full_buffers.py`.
