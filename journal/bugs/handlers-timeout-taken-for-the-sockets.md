# A signal handler's `TimeoutError` gave wrong answers, or was swallowed

State: fixed for the wrong answers. Rarely, the exception is still swallowed.

Cost: none

**Found by** a model-made test of the Python client, with the usual time limit of `SIGALRM`.

**How it showed.** An `MGET` returned one value from the middle of its reply, in 3 calls of 2,500. A `put` went on after its alarm, and committed.

**Cause.** `socket.timeout` is `TimeoutError`. redis-py's `can_read` catches it even after `recv` has returned, and drops those bytes. Its other calls turn it into an error that the client retries.

**Fix.** The client waits with `poll`, which reads nothing, and any exception inside a read ends the connection. Before it retries, it looks at the exception behind redis-py's. If that came from a function that was given its caller's frame, as only a handler is, it is raised.
To go by a missing `errno`, or by any frame of another package, was considered. A real timeout has no `errno` either, and gevent raises it from its own frames.

**What is left.** The call goes on, with a right answer, if the handler deletes its frame argument, or runs while a library closes a socket or tries one of a name's several addresses. That was 2 of 1,998 alarms.

**Tests.** `test_a_handlers_timeout_is_not_taken_for_the_sockets`, and `test_an_interrupted_call_ends_only_once_its_deadline_has_passed`.
