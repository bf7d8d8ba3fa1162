# A lasting dispute carried a failover's doubt along, and every age was refused

State: fixed

Cost: none

**Found by** the simulator: seeds 394220009 and 26268920 at 3543f30f.

**How it showed.** The clocks disagreed for minutes, and a leader had died with a write whose confirmation was never logged. Long after that failover, even `GETAT -1ms` got "the log does not show whether a write had taken effect".

**Cause.** Disputed lines below the horizon are joined into one, whose end moves on with each join. A disputed line's hold is that of its first batch, but the join counted it from the line's end. So the doubt was renewed each time.

**Fix.** The hold counts from the line's anchor, as it does everywhere else.

**Test.** `Dispute.ThatLastsDoesNotCarryAFailoversDoubtAlong`.
