# The nodes of `up`, `bench` and `demo` took `serve`'s variables

State: fixed

Cost: none

The independent review of the command-line tools exported `VARVE_PASSWORD_FILE`, and `bench` could not log in to its own
nodes. With `VARVE_NEVER_LEAD`, `up` got no leader.

Children inherited the whole environment. They now get no `VARVE_` variable but those about S3. `up` already
passes its own options on as arguments, those from the environment too.

Tests: the last two in `tests/e2e/operating/test_surroundings.py`.
