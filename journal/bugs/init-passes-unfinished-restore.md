# `init --if-needed` passed a restore that had not finished

State: fixed

Cost: none

It was a lead from the independent reviews. The command looked only for the cluster's id, which a restore writes first. It now wants a root
too, and waits 3 s for one in case another `init` is making it. `serve` does the same, where it used to time out and blame the store. The loser of a race between two of them used to fail, and now succeeds.

Tests: `test_init_if_needed_refuses_an_unfinished_restore` and `test_several_may_init_one_store_if_needed` in `tests/e2e/backup/test_naming_stores.py`.
