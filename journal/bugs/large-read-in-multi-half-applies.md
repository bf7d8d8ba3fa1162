# A read that was too large failed alone, and its transaction's delete committed

State: fixed

Cost: none

Found by a tester of the clients. In `MULTI`, `MGET keys`, `DEL keys`, `EXEC`, an `MGET` of over 256 MiB got `ERR` in
its place. The values were deleted and never returned.

Every `kInvalid` of a step was taken for one of Redis's errors at run time. A transaction now remembers that one of its
own reads or limits failed, and then fails whole.

Test: `test_a_read_that_is_too_large_fails_the_whole_transaction` in `tests/e2e/writes/test_transactions.py`.
