# After a pause of 40 s, a loader of `PUT`s was refused to its end

State: fixed

Cost: none

**Found by** the third independent review of the clients.

**Cause.** Writes that may carry a token were refused until the socket was next found empty, which a quick sender never allows. [The same mistake](loader-refused-to-its-end.md)
had been fixed for other writes, one line away.

**Fix.** Both refusals end after what the client's machine could have held.

**Test.** `test_a_loader_of_puts_is_served_again_after_its_backlog_was_overdue` in `tests/e2e/writes`
