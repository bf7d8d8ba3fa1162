# After a stall and a leap of the clocks, ages were too old

State: fixed

Cost: none

**Found by** the simulator, in seed 26266898 at 3543f30f, one of 80,000.

**How it showed.** The store held up the log for 2 s, and all clocks leapt just as it recovered. For the next 1.7 s a read at `-10us` was 1.7 s old, and lacked a write that its own connection had just made.
That is within the 5 s that an age may lag, but an age must count from after its connection's past.

**Cause.** A line's `held` says that all its batches were that late. The leap put the dates of the late batches and of a prompt one in doubt, and lines in doubt are joined. The joined line kept the first one's hold, so ages took the prompt batch for late too.
Lines in doubt had only got a hold with [the fix before](disputed-line-loses-its-hold.md).

**Fix.** A joined line has a `blur`, which already covers every late batch in it. So its hold now counts for its first batch alone, as a disputed line's does.

**Test.** `Leap.DelaysNoAgeForAPromptBatchThatFollowsALateOne` in `tests/time`.
