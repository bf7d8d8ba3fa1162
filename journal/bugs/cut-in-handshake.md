# A cut that began inside a handshake was not noticed

State: fixed

Cost: a system call for each accepted connection; after a handshake that had to be resent, the first writes wait 0.25 s

The third independent review of the clients found it. The client's last packet of the handshake was lost in a cut of 5 s. It sent a write, gave up
and closed. After the cut the connection was accepted with the write and the close together, which looked like a half-close, and 10 of 10 overwrote a newer value.

Only open connections are probed. But the kernel counts how often it resent its part of the handshake, and a resend is now taken for a missed probe.

Test: `test_a_close_after_a_cut_in_the_handshake_is_giving_up` in `tests/e2e/writes`.
