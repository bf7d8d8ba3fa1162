# Over a narrow link, no copy of a Python write arrived by its deadline

State: fixed

Cost: a large write takes a system call for each 16 KiB, not each 128 KiB

A model-made test of the clients put 380 KB over 256 kbit/s. Every copy got `LATE`.

**Cause.** The deadline was chosen while a slice of 128 KiB, and all that the kernel had buffered, had yet to cross the link.

**Fix.** Slices have 16 KiB. On Linux `TCP_NOTSENT_LOWAT` keeps the kernel from buffering more, and the deadline is chosen once the socket is
writable again. Waiting until all bytes are acknowledged would have cost each such write a round trip. Other systems still count their send buffer against the deadline.

**Test.** `test_a_deadline_is_chosen_once_the_value_has_crossed_a_narrow_link` in `tests/e2e/python_client/test_python_packing.py`.
