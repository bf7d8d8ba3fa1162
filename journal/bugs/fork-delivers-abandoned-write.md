# A forked worker kept the Python client's abandoned write alive

State: fixed

Cost: none

The independent review of the clients found it. A write timed out across a cut, the client went on, and the old copy
committed over a newer value when the cut ended.

`SO_LINGER` resets a socket only at its last close, and an idle worker held a copy of every descriptor. A hook now
closes them in the child, at the fork. A socket that another thread is connecting at that instant is not yet known to
the hook, so on Linux `TCP_USER_TIMEOUT` also ends its resending after 10 s. Connecting again after any fork was
rejected, since a program that forks steadily would starve.

`test_a_write_that_was_given_up_is_not_left_for_the_kernel_to_deliver[1]` in `tests/e2e/python_client/test_python_failures.py` shows
it.
