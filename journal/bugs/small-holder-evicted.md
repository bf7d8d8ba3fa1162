# Full buffers closed small bystanders, whose writes then applied twice

State: fixed

Cost: a transaction of over 64 KiB can get `OVERLOADED` while it is queued, once three quarters of the buffers are in use

The second independent review of the clients found it. Four clients queued transactions of 30 MB into 64 MiB of buffers.
Others that held 150 KB were closed, and redis-py sent their pipelines again: 20 of 9,793 applied an `INCR` twice.

There were two causes. A thread ranked only its own connections, and only the thread that had just grown was woken. So one with
no large holder closed its small ones. And a transaction built from small requests was never refused, so it could fill
the buffers at all.

The budget now counts its shares by powers of two, an overflow wakes every thread, and a thread closes only connections of the
highest rank. A `WATCH` or a queued command is refused when a large request would be, which aborts its transaction and keeps the connection.

Tests: `tests/e2e/limits/test_full_buffers.py`.
The first replaces a test of the largest holder, which filled the buffers with a transaction.
