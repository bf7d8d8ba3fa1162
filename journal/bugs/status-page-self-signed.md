# A lone node with a self-signed certificate reported itself down

State: fixed

Cost: none

The third independent review of the clients found it. With a self-signed certificate and no `--tls-ca`, a node served
its clients, but `/status.json` said that it did not answer and that there was no leader.

The status page asks each node as a client does, and trusted only the system's authorities. If those do not vouch for
the node's own certificate, the page now trusts that certificate instead. Links between nodes trust what they did before.

`test_a_lone_node_with_a_self_signed_certificate_sees_itself` in `tests/e2e/protocol/test_tls.py` shows it.
