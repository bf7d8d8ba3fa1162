# A follower whose ingest was full could stay behind for as long as the load lasted

State: fixed

Cost: after a jump or a full ingest, a node's first reads go to its peers and the store

The simulator found it, with an ingest of a few KB, and its check of recovery was relaxed in place of a fix. A follower
with a full ingest stops applying records, but its pickup went on warming for up to 4 s. By then it was far enough
behind to fill again, or to need a jump, which warmed too. A new leader that it had not yet dialled did not wait for it,
so it could have to jump twice.

A node that cannot follow the log until it has a checkpoint now adopts it unwarmed. The earlier worry was that this
sends reads to the store when writes are heaviest. But such a node's `LATEST` reads were failing anyway.

The relaxed check of recovery is restored, and the excuses for warming and for a second jump are gone.
`Handover.PassesOverANodeThatIsBehind` held its node back by pausing the warm pickup, which no longer does so. It now
holds the node's get of the manifest, and asserts the same.

`FullIngest.IsPrunedAtOnceThoughWarmingIsSlow` shows it.
