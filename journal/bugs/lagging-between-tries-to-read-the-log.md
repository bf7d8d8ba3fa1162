# A follower that is behind idles between failed reads of the log

State: open

Cost: none

A sweep of the simulator found it. `varve-sim 31103643` fails at d52d0aa and at 33737ef: two `LATEST` reads on `n0` get
`LAGGING` with no excuse. No data is lost, and no answer is wrong.

`n0` has restarted and is behind. It is cut off from the store until 3.6 s, and from 1.8 s half of all requests to the
store fail. It asks again and again for slot 9, and catches up only at 9.9 s, by jumping to a checkpoint. The trace shows
no read of the log from 4.535 s to 4.965 s, nor from 4.990 s to 5.441 s. The checker counts the failure before each of
these pauses as over when the pause begins, so it no longer takes the node to be catching up.

The pauses fit the backoff in `Follower::Run`, which has grown to 500 ms during the cut, and starts again only after a
whole look at the log has succeeded. A look takes several requests, and fails if any one does. The first guess was the
full store, but nothing in the trace points to it.

No fix has been tried, and the seed is the only test. Two things to try: repeat the one request that failed instead of
the whole look, or shorten the pause once the store answers some requests.
