# `import` committed nothing while rows trickled in

State: fixed for whole lines. Open where the pipe pauses within a line.

Cost: a slow pipe makes about a commit a second

**Found by** a model-made test of the tools.

**How it showed.** With a row every 50 ms, none had been committed after 7 s. The first would have waited 100 s.

**Cause.** A commit was sent when it was full, or when the pipe paused for 0.1 s.

**Fix.** Once a commit has gathered rows for a second, it takes only those that have already arrived.

**What is left.** A later model-made test showed that whole rows still wait if part of the next line follows them, and the pipe then pauses: the reader blocks until that line is whole.
The parser also holds a row with a label of totals until it sees the next row. Nothing is lost, since the rows go when more comes or the pipe closes. There was no time to try a fix.

**Tests.** `tests/e2e/transfer/test_slow_pipe.py`, in which `test_a_row_is_committed_though_the_pipe_pauses_within_the_next_line` is expected to fail.
