# A store that was slow to accept connections was flooded with them

State: fixed

Cost: a request that loses to its copy is still read, up to 128 KiB

**Found by** the main job on a store 25 ms away, with the machine's cores full.

**How it showed.** The store's queue of new connections overflowed 156,000 times in two runs. The log could not connect, and the leader changed two or three times in each.

**Cause.** Three things fed each other.

1. On a node that is short of cores every peer is late, and each late peer was raced by a get, with no limit once the node was warm.
2. The gets opened connections faster than the store accepted them. A get on a new one stalled, and its copy won on an old one. The client took that for one unlucky request: the copy cost no credit, and its quick answer widened the window.
3. The loser's connection was closed, so the next get opened another. The log lost a connection at each of its own copies too, and could not replace it.

The first guess was that a get which lost to a peer was dropped with its connection. Those gets are never sent.

**Fix.** A loser runs to its end and keeps its connection. While it is a new connection's first request, it takes a place in the window, so a store that accepts nothing is sent at most a window of them in 10 s. All races with peers share one limit, which grows only while the store wins four in five.

**Test.** `S3Connections.*`, and `SlowPeerTest.SendsFewReadersToAStoreThatLosesEachRace`.

| Counted | Before | After |
| --- | --- | --- |
| Connections for 40 gets, or 40 creates, that are each overtaken | 41 | Under 20 is required |
| Connections for 3,000 gets, if only the first 24 are served | The test did not end in 25 s. With only the losers kept, 5,722. | 143 to 151 |
| Gets for 1,000 readers whose late home beats the store | 693 | Under 100 is required |
