# Behind a balancer, a client waited for minutes on a hung node

State: fixed

Cost: a `NODES` in place of a `PING` for each 4 s that a request waits, if the second connection reaches another node. Behind a balancer, a slow read may run on two nodes.

**Found by** a tester of the clients, with a balancer that routes by `/readyz` and leaves open connections alone.

**How it showed.** With its follower stopped, a Python `get` took 182 s, not 6, beside two healthy nodes. A snapshot's `REPIN` hung too, so its pin expired.

**Cause.** A client waits longer for a node that answers `PING` on a second connection. That went to the same address, and so to any node. The C++ client did the same.

**Fix.** Each connection notes its node's name from the `INFO` that it already reads. If the second one has reached another, that node is asked whether the first is among the live ones.
Counting only the same node's answer was the first idea. It would end every long read after 6 s behind a balancer that prefers idle nodes.

**What that left.** A tester of that fix found the same wait where the name stays listed: when only the balancer is cut off from the node, or the node is replaced under its name.
From the client that looks just like a busy node. Python's `REPIN` never waits for memory, so it now moves on after the plain timeout, and a snapshot keeps its pin.

**The second fix.** The client need not tell the two apart. Once another node answers at the address, it gets a copy of the read, and the first reply wins. A copy that fails is forgotten, so a busy node is still
waited for. A second `checkpoint` does no harm, so it gets a copy too. A change that is sent with `execute` now [ends by its deadline](execute-has-no-deadline.md), after 9 s and not 174.
`step_down` must not be copied, and a handover may take 22 s. So it ends after 31 s, as it does at any silent node.

**Tests.** `tests/e2e/python_client/test_balancer.py`, `ClientTest.AnotherNodesAnswerCountsOnlyIfItListsTheSilentOne` and `ClientTest.AnotherNodeBehindABalancerAnswersACopyOfASilentRead`.
