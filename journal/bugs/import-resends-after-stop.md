# A suspended import sent a commit again after its token had expired

State: fixed

Cost: a commit that has been in doubt for 60 s is given up

The independent review of the command-line tools suspended an import while it was retrying, and resumed it two minutes
later. The batch was applied again, over a newer write.

`Client::Retry` looked at the clock after a reply, and not after its backoff. It now checks last of all, against the
start of the first try that is in doubt, on `CLOCK_BOOTTIME`. A copy can also wait behind the login, or leave slowly. At first
its connection was reset when its time was up, which left a gap between a turn's timers and its send. Each copy now
carries [a deadline](../late-writes.md) that the first one's token outlives, and the reset is gone.

Tests: `tests/e2e/transfer/test_import_resends.py`, and `NoDeadlineOutlastsTheTokenOfACopyThatMayHaveCommitted` in
`tests/client/client_test.cc`.
