# A drain left a slow write unanswered

State: fixed

Cost: none

**Found by** CI, under ASan on a loaded machine: a draining node answered 64 transactions, and 65 committed.

**Cause.** The last write had 1 s before the node exited, though a write may take 4. That the run's write was so slow is inferred, since its timing was not recorded.
The main thread also ended the drain by its own timer, whether or not a starved worker had sent its replies.

**Fix.** A write that has no verdict 150 ms before the end gets `UNKNOWN`. A library does not send that again, as it would an unanswered one. Each worker ends its own drain.

**What failed.** A drain of 8 s gave the last write all of its 4, but broke the promise to exit within 5. Refusing writes after 2.5 s only narrowed the window, and
made the node refuse writes that it owed: under TSan, `test_a_drain_answers_every_write_that_it_applies` failed.
A limit on the writes that began in the drain missed a large one from before it, whose time is longer than a drain's. A model-made test of the fix found that.

**Tests.** `test_a_drain_lets_no_slow_write_commit_unanswered` and `test_a_drain_lets_no_earlier_large_write_commit_unanswered`.
