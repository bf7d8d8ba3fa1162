# A write just after a pause was refused at once as too late

State: fixed

Cost: a follower that was paused for 2 s always dials its leader again, which takes two round trips

The simulator found it and excused it. The audit then met it in two runs on real processes, so it could fail CI.

A probe's reply that had waited through a pause of 6.5 s set the node's idea of the leader's clock back by as much. The
next write got a deadline that had already passed, and `OVERLOADED`.

The node now works out how long a reply has waited at the least: the time since the last reply, less 5% for drift, less
what the leader's clock has gained, and never more than the round trip. It adds that to the deadlines of writes, and to
nothing else.

That left two gaps. After a pause of a minute or more, the 5% used up a write's time. And a leader's first reply has no
earlier one to be compared with, so a pause of 1.6 s counted twice. A link that has been silent for 2 s was already
broken, but only if its timer ran before the waiting reply was read. Now it is broken either way, as is a link whose
first reply has waited through a pause. The simulator no longer lets a pause count twice, or count at all before the
write came.

The wait was also added on top of a newer record's time, which had already made up for it. That could put a deadline too
late, and it is now added to the reply's time alone.

A deadline is still early by as long as a narrow or cut link has delayed the last reply. The node cannot know that delay,
and a deadline that is too late would let a write outlive its token.

Three first versions of the test passed without the fix, since the pushes that had queued behind the reply showed the
time.

`Refusals.SpareAWriteJustAfterAReplyHasWaitedOutAPause`, `SpareAWriteJustAfterAPauseOfMinutes` and
`SpareAWriteThatWaitedOutAPauseWithALeadersFirstReply` show it.
