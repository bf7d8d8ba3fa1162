# A node with a full queue of writes refused a pin's renewal

State: fixed

Cost: none

The review of the documents' contradictions found it. The manual says that pins do not wait behind writes, and the page on flow
control said that anything is refused while a node has 64 MiB of them. The second was true: `WriteGate::Add` tested the queue before it
looked at the kind of command. So a long flood could let a scan's pin expire, although the leader exempts such commands from its own queue.

Only commits are refused now. The other commands need no bound of their own: each is a few hundred bytes, and a connection has one at
a time. The simulator had excused the refusal for every kind of writer, and now excuses it for commits alone.

`WriteGateTest.PassesAPinsRenewalWhileItsQueueIsFull` shows it.
