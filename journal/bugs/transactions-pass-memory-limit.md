# The keys that a transaction wrote were copied outside every budget

State: fixed

Cost: a transaction that writes many keys may wait for memory, and get OVERLOADED after 3 s

Found by the independent review of limits. 18 clients with transactions of 10,000 long keys took a node up to 700 MiB
past its bound.

Only reads were charged. Written keys now are too, watches stay counted during `EXEC`, a plain write counts its ops, and
the limit of 10,000 keys is checked as they are named.

Test: `test_the_keys_that_a_transaction_writes_are_charged_for` in `tests/e2e/test_transactions.py`. The watches and the
ops have none.
