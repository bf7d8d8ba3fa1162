# A held write was applied though its client had closed in time

State: fixed

Cost: a write that is held after a cut or a pause waits 1 ms longer for each 0.25 s

**Found by** a run of the cluster tests on a busy machine, and a model's reading of the code behind the test that failed.

**How it showed.** After a cut that a pause hid, a write and then a close came 0.2 s apart. Once, the write replaced a newer value. That run kept no timings, so either of two causes may have been at work.

**Cause.** A node that did not run as the hold of 0.25 s ended could meet its timer before it polled its sockets. It then let the write go, with the close waiting in the kernel. A pause of 0.22 s showed this at the first try. Also, the test took for granted that its own sleeps ended on time, with 50 ms to spare.

**Fix.** A hold ends 1 ms after its timer, so that the loop polls in between. The tests measure when they sent, and make a try again if that was outside the limits in the manual. They judge as many tries as before.

**Test.** `test_a_close_that_comes_during_a_hold_counts_though_the_node_was_not_running`.
