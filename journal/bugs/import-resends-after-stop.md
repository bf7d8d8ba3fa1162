# A suspended import sent a commit again after its token had expired

State: fixed

Cost: a commit that has been in doubt for 60 s is given up

The independent review of the command-line tools suspended an import while it was retrying, and resumed it two minutes
later. The batch was applied again, over a newer write.

`Client::Retry` looked at the clock after a reply, and not after its backoff. It now checks last of all, against the
start of the first try that is in doubt, on `CLOCK_BOOTTIME`. A copy can also wait behind the login, or leave slowly, so
each resent one has a deadline at which its connection is reset. The loop runs its timers before it sends, so after a
stop the reset comes first. What is left is a stop in the microseconds between a turn's timers and its send, which no
client can close.

Tests: `tests/e2e/transfer/test_import_resends.py`, and `DeadlineOfAnyRequestResetsTheConnection` in
`tests/client/client_test.cc`.
