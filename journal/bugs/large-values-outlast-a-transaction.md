# A transaction had no time for its large values

State: fixed

Cost: none

Found by the independent review of the clients, as two bugs. On a slow store `GETDEL` of 24 MiB always timed out. A
transaction with a large `SET` and an `INCR` of a busy key was refused after its whole upload.

One fixed deadline covered the reads, the second commit and the reading of its replies. It now moves on by the time that
values take, up to their allowance. A transaction with 1 MiB of values skips the attempt that checks needless reads, and
so uploads once. `IFEQ` and `DELIFEQ` fetch only as much as they compare.

Test: `test_a_large_value_has_time_to_move_in_a_transaction` in `tests/e2e/writes/test_transactions.py`.
