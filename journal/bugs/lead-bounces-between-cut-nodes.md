# Two nodes that were cut off passed the lead between them for ever

State: fixed

Cost: a new service on the peer port; a complaint has a body, and waits up to 100 ms for its dials

The independent reviews of the log and of clients' histories both found it. With the peer ports of the two nodes whose
names sort first closed, the lead went back and forth every 1.5 s, and three sound nodes served nothing.

The successor was the first complainer by name. A node that is cut off always complains, and nothing asked whether
anybody could reach it. Now a complainer dials its peers and writes down who answered, and the leader chooses by those
findings, and by who has lately had a turn. [The entry on failovers](../failover.md#a-leader-that-serves-too-few) has the rule.

What was tried on the way:

- A random choice with a memory of failures needs no dials, but each bad try costs 1.5 s. With one sound node in 16 it cannot keep a bound of 10 s.
- Counting a node's turns, and holding off any that had had two, would have stalled a cluster for 30 s after a few honest failovers. Only the time of the last turn is kept now, and it never excludes a node that most are found to reach.
- The first version failed on many of 150 random partitions. It yielded only to a strict majority of complaints, though a leader that serves exactly half does not serve most, and it ignored what a complainer knew of the nodes that were still served.
- In a split into three pairs, every node had a turn each minute. The roster had shrunk to each pair, so nobody dialled the others, and nobody was known to be unreachable. Nodes now dial those that have left in the last 10 minutes too. In a longer partition of that kind the turns come back, but no node would serve most there anyway.

`tests/scenarios/failover/succession_test.cc` shows it, and checks the rule on those 150 partitions while they last.
