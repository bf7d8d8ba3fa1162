# A write could wait at the port without bound

State: fixed

Cost: one system call for each accepted connection

A lead from a tester of the clients. While a node had no descriptor to spare, a connection waited to be accepted, and
only a pause made its input stale.

The acceptor no longer watches for pauses. It notes when the port last had no connection waiting, which covers both
causes.

Test: `test_a_write_that_waited_at_the_port_for_a_descriptor_is_refused` in `tests/e2e/writes`.
