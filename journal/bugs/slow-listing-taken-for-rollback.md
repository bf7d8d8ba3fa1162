# A slow listing was taken for a rollback

State: fixed

Cost: none. In a live epoch a get now takes the place of a listing.

A tester of the operator's tools found it, in [the fix for rollbacks](rollback-under-running-nodes.md). With a checkpoint every 100 ms and
`readdir` 0.7 s late, both followers exited with `CORRUPT` and said that confirmed records were lost. The store was sound.

A node whose noted record has been collected lists that epoch, to see that it went on. But a listing is no snapshot. Every name that it had
read was collected before it could be shown, the newer ones had not been there to read, and a live epoch has no fence. So it came back empty.

An empty listing now counts only if the floor is the same after it as before. Otherwise the node looks again. So that this ends where every
listing is slow, it first asks for the record that the newest root names, which is there if the epoch still lives.
That [could go on for ever](rollback-missed-while-floor-moves.md), and now serves only for the roots of earlier releases.

The other listings of the log were checked for the same mistake. A look past the tail is followed by a check of the floor (L5). The looks for
a successor and a rival could be outrun in the same way, but they are a second defence, which matters only once the store has replaced a fence.

Test: `IsNotSuspectedOfAListingThatCollectionOutruns` in `tests/custody/rollback_test.cc`.
