# The node broke a sound connection, and the client sent its pipeline again

State: fixed

Cost: one connection may hold a quarter of `--client-buffers` in unread requests, not 64 MiB

Found by a tester of the clients. redis-py sends a whole pipeline before it reads. Past 64 MiB the node stopped reading,
and closed the connection after 10 s. redis-py then sent it all again three times, and its first `INCR` applied four
times.

The node now reads ahead into a quarter of its buffers. If the client is still blocked after 10 s, the waiting and
further requests are counted and dropped, and get `OVERLOADED` once it reads. They pass through the same guard as other
refusals, so a transaction that loses a step aborts.

Tests: `test_a_pipeline_of_over_64_mib_may_be_sent_before_reading` and
`test_a_pipeline_that_cannot_be_held_is_answered_and_not_cut_off` in `tests/e2e/limits/test_long_commands.py`.
