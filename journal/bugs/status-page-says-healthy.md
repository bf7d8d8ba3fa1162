# The status page said Healthy with nodes dead or the store stalled

State: fixed

Cost: a node that is removed on purpose shows as a problem for 10 minutes

Known from earlier fault runs. A dead node soon left the list of members, and a stall showed only once a node had lagged
for 5 s.

The page now goes on asking a node that it has seen within 10 minutes. The survey's `LATEST` read of the pins was
already failing in a stall, and that now counts as a problem, for `varve status` too.

Tests: `tests/e2e/operating/test_health.py`.
