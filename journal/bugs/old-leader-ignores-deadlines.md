# A leader of 0.3.0 ignored a new node's deadlines

State: fixed

Cost: while 0.3.0 leads, such a change that is late gets `OVERLOADED` and not `LATE`, unless it is a write with no token

**Found by** a model-made test of [the fix that gave a write two deadlines](execute-has-no-deadline.md).

**How it showed.** `execute("PUT", k, v, "NOTAFTER", far)` went to a new node through a proxy that held it. The call raised, a newer value was confirmed, and the held copy then landed on it. That took only a leader of 0.3.0 at the moment of its arrival.

**Cause.** The earlier deadline travelled in an optional field, which that leader skips. So did the `NOTAFTER` of `PIN`, `REPIN`, `UNPIN`, `CONFIG SET`, `STEPDOWN` and `UPGRADE`.

**Fix.** A write with no token has no use for the later deadline, so the earlier one now goes in the field that every release reads. For the rest, a forwarded command already has a deadline of its node's,
on the steady clock, which 0.3.0 keeps to. If the link's version shows such a leader, the node sets that no later than the one that the leader cannot read. It does so at each sending, so a failover changes nothing.

The steady clock leaves out steps. If the leader's clock steps forward after its last word to the node, the command can get a timestamp past its deadline, but it has no more real time than the node gave it.

| Considered | Why not |
| --- | --- |
| Put the earlier deadline in the old field, for a write with a token too | That leader would forget the token too soon, and a later copy could apply twice. |
| Refuse such a write while 0.3.0 leads | The client would go on to an old node, which takes it with no second deadline at all. |

**Tests.** `Forwarder.HoldsAnOldLeaderToEachDeadlineThatItCannotRead` and `TransportTest.ALinkTellsAnOldPeerFromANewOne`. `tests/e2e/try_old_leader.py` needs a real 0.3.0.
