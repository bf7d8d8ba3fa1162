# A follower 250 ms from its leader never opened a link to it

State: fixed

Cost: a complaint about a new leader comes later by the time that the first link took to open.

**Found by** a tester, as a lead.

**How it showed.** A follower with 250 ms each way to the leader was served until a `STEPDOWN`. It then gave `LAGGING` for good.

**Cause.** A link that is silent for 2 s is taken for dead, and that time ran from the dial. The first reply takes four round trips:
TCP's, the greetings, the proofs and the probe. The simulated network has no handshake, so no scenario could show it.

**Fix.** A link reports each step of its opening, and the patience starts again at each. That goes for the link to the leader, the side link,
the check that both use one store, and the dials of a complaint. Relays and the shared cache keep their limits, since the leader and the store stand in.

**The same mistake elsewhere.** The second before a complaint also ran from the dial. With all nodes 150 ms apart, a new leader was
complained of before anyone could have heard it, and handed over. Once distant nodes could dial each other, the lead would have gone round for ever.
So the steps of the first link count as replies. Those of later links do not, or a leader that accepts links and answers nothing would draw no complaint.

A longer patience was rejected, since every recovery from a partition would have waited for it.

**Tests.** `tests/e2e/availability/test_distant_nodes.py`. With real delays between three nodes, one `STEPDOWN` made one change of leader, and all
nodes served, at 150, 300 and 500 ms each way. TLS adds a round trip that is not reported, and was not tried at a distance.
