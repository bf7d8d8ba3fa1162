# A signal handler that used the Python client could hang it

State: fixed

Cost: none

**Found by** a model-made test of the Python client.

**How it showed.** A handler's `put` never returned, at about the 50th signal, and nor did any other thread's next call.

**Cause.** The handler ran while its own thread held one of the client's locks.

**Fix.** Both locks are reentrant, and what they guard stays whole wherever a handler can run.

**Test.** `test_a_handler_may_use_the_client_that_it_interrupts`.
