# A leader that finds no successor drains for up to 8 s

State: fixed

Cost: such a leader's clients have only 2 s after the wait for a successor, where they had 5

Found by a model-made test of the clients. With SIGTERM to every node at once, the last exited after 6 to 7.5 s. The manual says 5.

**Cause.** The leader waited 3 s for a successor that was stopping too, and only then began to count the drain's 5 s.

**Fix.** The wait counts toward them. At least 2 s are left even after a pause of the process, so that every write gets an answer.

The only node that may lead still has up to 3 s for its handover after the drain, and the manual now says so. It answers nothing by then, and to cut
that short would turn a clean stop into a crash.

**Test.** `tests/e2e/operating/test_stopping_together.py`. Without the fix, a connection that watched a key was closed after 7.0 s.
