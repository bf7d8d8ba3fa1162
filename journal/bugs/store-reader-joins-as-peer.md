# Whoever could read the store could join as a peer, with no password

State: fixed. Every peer must prove the password, in an upgraded cluster too ([Old releases](../old-releases.md)).

Cost: nodes with different passwords no longer link. Peers have a version 7, and `cluster` an optional field. Until the change, each node of an upgraded cluster looks at the store every 2 s, and at the change
every link is made again. Going back to 0.3.0 then takes one more step.

**Found by** a model-made review of the manual. A model-made test then wrote through a node that had the store, but no password.

**Cause.** Without certificates, a peer proved only the secret in `cluster`. A forwarded write is trusted, so reading that object was enough to write.

**Fix.** The handshake's key is made from the secret and the password. A node of 0.3.0 cannot prove that key, and an upgrade must roll.

| Option | Verdict |
| --- | --- |
| A setting that admits old peers | The documented roll would break without it. |
| A new format, which `UPGRADE` confirms | It stays open until an operator acts, and can never go back. |
| Trying the password at an old node's client port | That gives it away again. |
| **A flag in a new cluster's identity, and a mark that an upgraded cluster's leader makes** | Chosen. An hour outlasts the restart of a machine that has yet to be upgraded. |

**What is left.** Until the mark is there, a stranger with the secret can join, and keep it from being made. An operator can make it by hand. A node that starts while MinIO hides the mark takes such peers
until it sees it. Whoever can write the store needs no peer.

**Judged with it,** by the same test. The HTTP port showed no key, value, token or password, and the peer port gave a stranger nothing. A flood of that port was not tried. Clients' traffic and a stock client's password are in the clear without certificates.
That stays open: a stock client sends `AUTH` before the node has said a word, so no server can protect it, and TLS needs a certificate that the client has been told to trust.

**Tests.** `test_a_peer_must_know_the_password`, `test_an_upgraded_cluster_demands_the_password_once_its_store_says_so`, `OldPeersWatch`, and `tests/e2e/try_roll_with_password.py`, which rolls
a real 0.3.0 forward, back and forward under load. `test_a_stock_clients_password_is_not_seen_on_its_way` is expected to fail.
