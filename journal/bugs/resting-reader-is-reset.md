# A client that shrank its receive buffer and rested was reset

State: fixed

Cost: a cut that starts just as such a client reads again is noticed only after the kernel's next resend, or its third if the node's own link is down

A review of the fixes for late writes found it. Clients set `SO_RCVBUF` after connecting, sent 1,000 GETs, rested for 14 s and then read. All 20 were
reset 6 s later. Release 0.1.0 served them.

The client's kernel drops bytes that its window had allowed, and shuts the window. The node's kernel resends them ever more seldom. When the window
opens it waits for that timer, and sends no probe meanwhile. The node had asked nothing, and took the lack of an answer for silence.

While the timer has backed off further than the counted resends explain, silence now runs from the last unanswered sending. Going by the time of the
last sending alone was rejected: a resend that finds no route may leave that time as it is, which would hide a cut of the node's own link again.

Test: `Silence.IsNotHeldAgainstAReaderThatHasRested` in `tests/net`.
