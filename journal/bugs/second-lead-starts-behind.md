# A node that leads a second time doubts a clock that nothing is wrong with

State: fixed

Cost: none

**Found by** the simulator, at seed 30085666 of commit d52d0aa.

**How it showed.** A follower on a slow link took over, confirmed nothing because the store stalled, and gave up. When it took over again, its clock was over 1 s
behind. So dates were refused, and ages that reached back past that.

**Cause.** A new leader goes on from the last leader's word, and lets the wall clocks add as much as that word may have been delayed. The node forgot
that delay when it began to lead, though it kept the word until its own first record was confirmed.

**Fix.** The delay is forgotten when the word is replaced. The seed passes at d52d0aa with this change alone.

**Test.** `TwoNodes.ADistantFollowerKeepsTheTimeThroughALeadInWhichItConfirmsNothing`. A paused follower in place of the slow link did not show it.
