# Three fixed seeds that the new features' draws brought up

State: fixed

Cost: one more ballot in a handover that takes over a lease

**Found by** the simulator at e25e390d, once the change feed had moved every seed's schedule. None of the three involves a new feature, and none lost a write.

| Seed | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 2174 | **A date was 8 ms too old.** The leader's clock was 48 s slow, and all clocks were set back by 68 ms for a moment. | The leader corrects its clock by the narrowest of its last 16 readings of the others. Those are leads over its own clock, and one was from before that clock moved. Its lower bound met a later upper bound by chance. | A leap of the clock discards the readings. |
| 2491 | No leader for 3 s | A node complained, and then stopped while the store stalled. The leader handed over to it. The others waited as long as it had asked for, nine of its slow requests. | They ask their peers after the usual time, and wait no longer if the successor's address refuses them. |
| 2219 | A node's checkpoint was collected 0.7 s after the next was saved | The check was wrong. The node had lost the store before that leader's election, and learned of the leader from that very checkpoint. So it could not have told the leader that it held it. | The check leaves out the one checkpoint with which a node jumps into an epoch. |

The causes of the first two were read from the traces, and each seed passes with its fix.

**Tests.** `Dispute.CorrectsAClockByNoReadingFromBeforeItWasSet` and `BallotTest.WaitsAsLongAsASuccessorAskedOnlyWhileItMayLive`.
