# A slow but steady reader was closed as stalled

State: fixed

Cost: none

Found by the independent review of limits. A client that took 47 KB a second was closed while memory was tight. Progress
was judged by the node's own queue, and the kernel asks for more only when a third of its buffer is free.

Progress now counts what the client's machine has acknowledged.

Test: `test_a_slow_reader_is_not_taken_for_stalled` in `tests/e2e/limits/test_slow_clients.py`.
