# A drain left a slow write unanswered

State: partly fixed

Cost: a draining node refuses writes after 2.5 s, not 4

**Found by** CI, under ASan on a loaded machine: a draining node answered 64 transactions, and 65 committed.

**Cause.** The last write had 1 s before the node exited, though a write may take 4. That the run's write was so slow is inferred, since its timing was not recorded.

**Fix.** It has 2.5 s, so a slower one can still go unanswered. A drain of 8 s gave it all 4, but broke the promise to exit within 5, and was undone.

**Test.** `test_a_drain_lets_no_slow_write_commit_unanswered`.
