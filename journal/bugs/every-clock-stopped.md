# Stale reads when every clock that a read relies on has stopped

State: fixed for default settings. For the rest, no fix can exist.

Cost: a node that reads its hypervisor's clock makes the round trip for fresh reads, unless it has `--trust-host-clock`

**Found by** the models of leases and of deputies. With the tests' clock shim, real processes gave a stale `GET` in both of the last two rows.

| Who relies on a clock | State |
| --- | --- |
| By default, any node with a PTP device of KVM or VMware. That clock stops if the hypervisor is itself a frozen guest. | **Fixed.** It still shows freezes, but only the operator's word lets a read rely on it. So no default `LATEST` read rests on a clock, or on its rate. |
| A leader with `--trust-clock`, whose machine is frozen after all | Stale for up to a lease |
| A panel whose machines are all frozen during a `takeover` | Stale until it reaches the store, for 30 s at most. It is now enough that any member reads its host's clock, and not only the leader. |

**Why no fix can exist.** Call *the group* the nodes that answer a read with no message from outside: a leader with a lease, or a panel. In one history a read arrives and they answer it.
In another they are frozen just before, with every clock that they can read. Others take over and acknowledge a write, and then the group thaws, cut off, and the same read arrives.
Memory, clocks and messages are the same in both, so the answer is too, and in the second it is stale.

So one of two things must go. Either each read asks outside the group, which is the default: no deputies, and no trusted clock. Or nobody ever takes over from a group that is silent, and then one that is dead ends the cluster for good.
A shorter bound changes how long such reads last, but not the first one. A clock that is slow by more than the allowance is the same case.

**Tests.** `HostClock.SparesAReadItsLookOnlyIfItIsTrusted`, `Dismissing.AMistakenTakeoverAllowsNoStaleReadIfOneDeputyHasAHostClock`. `...IfEveryMembersClockStood` is expected to fail. No real PTP device was at hand.
