# A crowd of TLS clients that reconnected at once never got in

State: fixed

Cost: while over 0.1 s of handshakes are waiting, they get half of a thread's time. A TLS client that sends nothing has up to 1.25 s more to log in.

Handshakes were done in order of arrival, even for clients that had closed. Once the line was longer than the clients' timeout, every one was wasted, and the retries kept it so.
New sockets now wait in a `HandshakeLine`. [The design](../riding-out-trouble.md#a-crowd) has the figures.

Tests: `test_no_handshake_is_made_with_a_client_that_has_gone` and `HandshakeLine.*`.
