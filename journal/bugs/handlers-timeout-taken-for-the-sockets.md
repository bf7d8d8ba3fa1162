# A signal handler's `TimeoutError` gave wrong answers, or was swallowed

State: fixed, but for a handler that runs inside a finalizer, whose exceptions Python drops

Cost: none

**Found by** a model-made test of the Python client, with the usual time limit of `SIGALRM`.

**How it showed.** An `MGET` returned one value from the middle of its reply, in 3 calls of 2,500. A `put` went on after its alarm, and committed.

**Cause.** `socket.timeout` is `TimeoutError`. redis-py's `can_read` catches it even after `recv` has returned, and drops those bytes. Its other calls turn it into an error that the client retries.

**Fix.** The client waits with `poll`, which reads nothing, and any exception inside a read ends the connection. Before it retries, it looks at the exception behind redis-py's. If that came from a function that was given its caller's frame, as only a handler is, it is raised.
To go by a missing `errno`, or by any frame of another package, was considered. A real timeout has no `errno` either, and gevent raises it from its own frames.

**Later fix.** 2 of 1,998 alarms were still swallowed.

| Where | Now |
| --- | --- |
| The handler deleted its frame argument | An installed handler is also known by its code. |
| redis-py closed a socket | The client closes it. |
| `create_connection` went on to a name's next address | The client tries each. |
| redis-py 7 looked up its own version, for each connection | That is done once. |

**What is left.** Python drops any exception inside a finalizer, such as those of a connection that has just failed. A handler that both deletes its frame and uninstalls itself is not known either. The call then goes on, with a right answer.
Only replacing the program's handlers during each call would show those. That would also reset their flags, and undo handlers that were set from C.

**Tests.** `test_a_handlers_timeout_is_not_taken_for_the_sockets`, `test_an_interrupted_call_ends_only_once_its_deadline_has_passed`, and `test_a_call_that_reconnects_ends_wherever_a_handler_raises`, whose case of finalizers is expected to fail.
