# A connection that waited at a paused node's port was closed for silence

State: fixed

Cost: the kernel also probes connections that wait to be accepted, on every port, and resets one that is cut off for 6 s

The audit found it, in [the fix for abandoned writes](abandoned-write-commits-later.md): `connections-stay-open` broke in two runs
of two. A live client connected to a paused node. At the thaw, 6.5 s later, the node closed the connection, and logged that
"its machine has stopped answering". A fault run on MinIO lost 40 connections whose requests had waited 11 s, which fits the same cause, but
its logs were gone.

The node takes the time since a connection's last packet for silence, which is sound only while the kernel probes. Probes began when the
connection was accepted. So the whole wait at the port counted, if the node's inspection came before the answer to the first probe.

The listening socket now has the probes' settings, and connections inherit them. Counting silence only from the accept would also have
cured this, but would have hidden a real cut during the wait.

The first test sent requests on 200 connections across a pause, and passed without the fix, since on loopback the first answer usually wins
the race. The test now drops packets for a moment at the thaw.

Tests: `test_a_wait_to_be_accepted_is_not_taken_for_the_clients_silence` and
`test_a_client_that_is_cut_off_before_it_is_accepted_is_reset` in `tests/e2e/writes`.
