# A Python snapshot whose pin has lapsed does not pin again

State: not a bug

Cost: none

**Found by** a tester of the clients. A snapshot with `pin_seconds=5` lost its pin while its node was paused for 9 s, and got `TooOldError` one retention later.

The manual allows that, and no answer is wrong. Pinning again was not adopted: the client cannot tell a lapse from an operator's `UNPIN`, which is the documented way to end a forgotten snapshot.
The default of 60 s outlasts a move to another node, now also [behind a balancer](ping-answered-by-another-node.md).
