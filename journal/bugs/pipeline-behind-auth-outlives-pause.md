# The tail of a pipeline behind AUTH committed after a long pause

State: fixed

Cost: a write that follows the login's reply within the hold, which lasts 1 s at most, gets `LAGGING`

A review of the fixes for late writes found it. A client sent AUTH and 1,000 SETs of 1 KB to a node that was paused for 8 s, and gave up but stayed
connected. Newer values were stored at another node. After the pause about 735 of the old writes committed over them.

After a long pause a connection runs nothing while it reads ahead to the end of the stale input. But nothing is read ahead before a login, and the
login was held back too. So the hold passed with most of the pipeline still in the client's machine, and that part then counted as fresh.

Requests now run during the hold until the client has logged in. They can change no data, and a stranger gets no more room than before.

Test: `test_a_pipeline_behind_a_login_does_not_outlive_a_long_pause` in `tests/e2e/writes`.
