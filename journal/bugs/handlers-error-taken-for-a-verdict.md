# A signal handler's `VarveError` passed for a write's verdict

State: fixed

Cost: the caller gets `UnknownOutcomeError` in its place. One that comes while the client outwaits a deadline is dropped.

**Found by** a model-made test of the Python client.

**How it showed.** A handler renewed a lease with a client of its own, and let its `ConflictError` out. The interrupted `put` raised that at once, and its copy later landed on a newer value.

**Cause.** The client told a verdict from an interrupt by the exception's class.

**First fix.** A refusal noted the connection that it was read from, and any other error left the copy in doubt. That covered only the time until the reply had been read.

**Fix.** An error is the client's own only if its traceback holds no code but the client's. No other is retried or translated. One guard spans the whole of each call that changes anything, and turns such an error into `UnknownOutcomeError`.
The guard is a plain `try`, and nothing is called after it, since Python runs handlers only at calls and loops. A context manager's `__exit__` is itself a call.

**Tests.** `test_an_interrupted_call_ends_only_once_its_deadline_has_passed`, and `test_a_handlers_error_passes_for_a_refusal_nowhere`, which sends a signal at each call and return in turn.
