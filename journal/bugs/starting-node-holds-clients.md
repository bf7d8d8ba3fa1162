# A starting node took connections that it did not serve

State: fixed

Cost: a client that connects during a start must try again

A review of 0.2.0 found it. A node listened from its first moment, to find a taken port at once. So a connection could wait 3.3 s for
the start, and its first answer took 4.7 s. A check of the port also passed before the node could serve. After 3.5 s a task closed
waiting connections, so that no write outlived its token.

The node now binds the clients' port at once, and listens only when it serves. That task is gone. Closing connections sooner was the other
choice, but it would break a script that waits for the port and then connects. A taken port is still found at once, unless another node that
is starting has only bound it. Then the second to listen exits.

`test_a_starting_node_answers_probes_and_signals` shows it.
