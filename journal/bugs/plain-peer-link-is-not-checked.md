# Without certificates, a peer link was checked only at its start

State: fixed

Cost: at the peak on 16 nodes, about 10% more CPU and 1 ms on a fresh read or a write

Both ends proved the cluster's secret, and after that whoever could change the link's bytes was believed. It was left open because TLS
cured it. But it needed no attacker: one bit of a forwarded write, flipped by a proxy, was committed with `OK`.

Every link now runs over TLS, with or without certificates. [Peer links](../peer-links.md) compares that with a tag on each frame.

Tests: `InterceptedLink` in `tests/net/tcp_transport_test.cc`, and `tests/e2e/protocol/test_peer_links.py`.
