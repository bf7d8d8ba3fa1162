# A write passed its deadline, after a step of the clock that was never dated

State: fixed

Cost: after such a failover, writes with near deadlines can get `OVERLOADED` for a minute

**Found by** the simulator, with seed 15005705 at 1a0c5b05.

**How it showed.** Two of three nodes had fast clocks, and stepped the cluster's 4.4 s past the store's. The leader died 0.3 s later. After 8 s it led again, from the store's time,
so the cluster's clock had moved only 3.8 s. A write then committed although its client had counted its deadline as past.

**Cause.** A new leader learns how far the store's clock used to lead from the timeline. That trails by a second, so it lacked the step, and the loss seemed to be none.

**Fix.** The step is in the state at once. The new leader counts it as a gain on the store, as far as its own wall clock, or the nodes' in the last span, are ahead of the store's.
That alone failed the test, in which the restart sets the clock right. So the leader also goes on consulting the timeline, which soon has the store's dates for its predecessor's last commits.

**What lost,** on paper. To count every undated step: each failover makes one, so two in a row would refuse deadlines for a minute with all clocks right.
To log the store's lead with the step: just after a freeze that reading is stale, and shows a loss that the step has made up.

**What is left.** The loss stays unseen if most clocks leap ahead, the leader dies within a second, and the successor's clock is set back before it leads,
and then only if nothing was committed after the step, or until that is dated. That needs clocks that are wrong together.

**Test.** `NextLeader.CountsTheTimeLostSinceAStepThatWasNeverDated`.
