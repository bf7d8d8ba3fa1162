# Varve's own clients prove the password, and never send it

**Problem.** An address outlives its node. Any user of the machine, or the next holder of a container's address, [was sent the password](bugs/status-page-gives-password-away.md).

| Option | Outcome |
| --- | --- |
| The page dials only live nodes | A node that was killed is listed for some seconds more, and the tools must try the addresses that they are given |
| The page asks over the peer links | It does nothing for the tools or the Python client |
| The node proves the password first, and then gets `AUTH` | Any stranger could ask a node for a proof to test guesses against, and a relay to a real node would still hear the password |
| The node proves a random key that the client learned at its first login | That first login leaks. A scheduled `varve status --node db1` makes one each time, also while `db1` is down. |
| The client proves the password, and then the node does | Chosen |

The proof covers the address that was dialled, once `NODES` has listed it. Otherwise a stranger could pass the exchange on to a live node, and keep
that session.

**No fallback.** A node of 0.3.0 answers `LOGIN` with `NOAUTH`, and so could a stranger. So the new clients refuse such a node, and
nodes must be upgraded first. Old clients go on using `AUTH`. During the upgrade, a new node's status page lists the old ones as not answering.

**What it does not give.** A stranger gets one proof for each try, and can test guesses against it offline. An address that `NODES` has not listed, such as a client's
first, may be a balancer's, so a relay there cannot be told from one. It gains that session, though not the password. Stock clients send `AUTH`. Certificates close all three.
