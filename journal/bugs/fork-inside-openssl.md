# A forked child could hang in its first TLS connection

State: fixed

Cost: threads load their authorities one at a time, and a fork waits for that

**Found by** a model-made test of the Python client, which forked while two threads opened connections.

**Cause.** OpenSSL works without the GIL, under global locks. A child that is forked meanwhile inherits one that nobody will free.

**Fix.** A fork waits while any thread makes a context or takes a step of a handshake. The handshake does not block, so a fork never waits for the network. The program's other uses of OpenSSL are beyond the client.

**Test.** `test_a_fork_waits_for_a_thread_that_is_inside_openssl`.
