# The Python client gave up a large write that was moving

State: fixed

Cost: a system call for each 128 KiB of a request

The second independent review of the clients put 8 MiB over a link of 4 Mbit/s. Three copies were each cut off after 11 s, where the
link needed 17 s. [The same bug in `import`](import-narrow-link.md) had been fixed without a look at this client.

Python's timeout for `sendall` bounds the whole call. The request now goes in slices, so the timeout ends only a silence. A copy that
follows one in doubt is still given up within its token's life, since that limit is tested before each slice.

`test_a_write_that_keeps_moving_outlasts_the_timeout` in `tests/e2e/python_client/test_python_sizes.py` shows it.
