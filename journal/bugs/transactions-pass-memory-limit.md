# The keys that a transaction wrote were copied outside every budget

State: fixed

Cost: a transaction that writes many keys may wait for memory, and get OVERLOADED after 3 s

Found by the independent review of limits. 18 clients with transactions of 10,000 long keys took a node up to 700 MiB
past its bound.

Only reads were charged. Written keys now are too, watches stay counted during `EXEC`, a plain write counts its ops, and
the limit of 10,000 keys is checked as they are named.

That alone left the peak at 2,120 MiB against a bound of 2,112. The first guess was that a step's keys are copied to plan
it before any is charged. Setting their room aside first let more transactions commit, and the peak was 2,091 to
2,182 MiB. The rest was freed memory in the allocator's arenas. While the buffers are over half full they are now purged
after any reservation of over 64 MiB, which gave 1,819 MiB with as many commits.

Test: `test_the_keys_that_a_transaction_writes_are_charged_for` in `tests/e2e/writes/test_transactions.py`. The watches and the
ops have none.
