# While a clock is disputed, a stalled write shows too soon

State: partly fixed

Cost: one more line of the calendar for each such stall

**Found by** a model-made test of the core, with MinIO's clock 0.4 s from the nodes', and its creates held for 3 s.

| How it showed | Cause | State |
| --- | --- | --- |
| Ages showed a write that was sent during the stall up to 2.65 s before `LATEST` did. | The late batch was a heartbeat, and a disputed batch with no commits leaves no line. The write's own batch stayed open behind it, and was then confirmed quickly. | Fixed |
| If the leader died or handed over just after the stall, dates showed the held write 2.85 s too soon. | From reading, a successor gives a disputed batch no time under way. | Open, with no fix tried |

**Fix.** A disputed batch that held a commit for over 0.25 s before its close now counts as late itself.

**Tests.** `DisputedDates.LeaveOutAWriteThatWaitedBehindAStalledHeartbeat` and `DisputedDates.OpenBugShowALateWriteIfItsLeaderEndsSoonAfter`.
