# Some of a node's memory is in no budget

State: open

Cost: none yet

The work on [reads' memory](../read-memory.md#not-charged) left it. The lookups of small conditional writes are bounded
only by 4,096 writes for each connection, and the leader's own are not charged at all. Nor are the manifest, and up to
32 MiB of answers for each peer's link.

No fix has been tried. The lookups could share the allowance that a connection's pipelined reads have.

`ColdLookups.OpenBugChargesThemToNoBudget` shows the first of these.
