# A slow peer can fail a read on a node that is still warming

State: open

Cost: none yet

The simulator found it, and the documents admitted it. A node that lacks its own units does not race the store against a
slow home, because the home is then most likely waiting for the store too. Such a node now [fails
`/readyz`](ready-while-cold.md), but a client that reaches it anyway can still get `UNAVAILABLE`.

Racing the store after 1.5 s was tried. With two cold nodes on a store 0.5 s away it doubled the gets, from 68 to 132,
which is the stampede that the rule is there to prevent, so it was taken out. A cure needs the home to say why it is
slow.

`SlowPeerOfAWarmingNodeTest.OpenBugOutlastsTheRequest` shows it.
