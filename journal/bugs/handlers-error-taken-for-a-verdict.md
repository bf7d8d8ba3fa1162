# A signal handler's `VarveError` passed for a write's verdict

State: fixed while a copy is on its way. One in the moment after a reply has been read can still be mistaken for a refusal.

Cost: the caller gets `UnknownOutcomeError` in its place. One that comes while the client outwaits a deadline is dropped.

**Found by** a model-made test of the Python client.

**How it showed.** A handler renewed a lease with a client of its own, and let its `ConflictError` out. The interrupted `put` raised that at once, and its copy later landed on a newer value.

**Cause.** The client told a verdict from an interrupt by the exception's class.

**Fix.** A refusal notes the connection that it was read from. Any other error leaves the copy in doubt, passes the code that retries, and is outwaited.

**Test.** `test_an_interrupted_call_ends_only_once_its_deadline_has_passed`.
