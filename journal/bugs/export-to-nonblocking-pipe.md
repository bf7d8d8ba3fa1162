# `export` and `scan` failed on a non-blocking pipe

State: fixed

A model-made test of everyday use ran `export` under Node.js, which sets `O_NONBLOCK` on a pipe that it shares. Once the pipe was full, `export` took `EAGAIN` for fatal.
It now waits for room.

**Test.** `test_a_full_pipe_is_waited_for_though_it_is_non_blocking` in `tests/e2e/transfer/test_export_output.py`.
