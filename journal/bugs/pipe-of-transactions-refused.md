# An idle node refused most of a piped load of transactions

State: fixed

Cost: none

Found by a tester of the clients. Each `EXEC` waits for a commit of its own, so a socket's worth is minutes of work.
After 40 s the guard for late writes refused the rest, though the client was taking its replies.

That wait matters for a token's life, and as a sign that the client may have given up. So it now refuses the commands
that can carry a token, as before, and the others only if the connection has stood still for 40 s.

Over TLS the guard counted unread bytes as encrypted, and could go on waiting for input that never existed. It now
forgets its marks once all input has run; no test covers that.

Test: `test_a_backlog_that_keeps_moving_refuses_only_what_may_carry_a_token` in `tests/e2e/writes`.
