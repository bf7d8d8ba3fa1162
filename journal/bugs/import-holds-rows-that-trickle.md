# `import` committed nothing while rows trickled in

State: fixed

Cost: a slow pipe makes about a commit a second

**Found by** a model-made test of the tools.

**How it showed.** With a row every 50 ms, none had been committed after 7 s. The first would have waited 100 s.

**Cause.** A commit was sent when it was full, or when the pipe paused for 0.1 s.

**Fix.** Once a commit has gathered rows for a second, it takes only those that have already arrived.

**Test.** `tests/e2e/transfer/test_slow_pipe.py`.
