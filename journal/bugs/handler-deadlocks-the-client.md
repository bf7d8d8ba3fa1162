# A signal handler that used the Python client could hang it

State: fixed

Cost: threads that leave a node at once can skip the next in turn

**Found by** a model-made test of the Python client.

**How it showed.** A handler's `put` never returned, at about the 50th signal, and nor did any other thread's next call.

**Cause.** The handler ran while its own thread held one of the client's locks.

**What failed.** Reentrant locks cured that. But in Python 3.14 a handler's exception can come after `with` has taken a lock and before its block, which left other threads hung.

**Fix.** Both locks are gone. The newest timestamp is the greatest of a set, and the router works on copies. The lock [around OpenSSL](fork-inside-openssl.md) is taken inside a `try`.

**Test.** `test_a_call_that_is_stopped_at_any_line_holds_up_no_other`.
