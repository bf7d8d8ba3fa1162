# TSan now and then reported a race inside OpenSSL

State: not a bug of the product, and the report is avoided

Cost: a node decodes all of its authorities as it starts

**Found by** a developer: `test_a_peer_that_trusts_itself_is_refused_all_the_same` failed once under TSan on an overloaded machine.

**Cause.** This is inferred from the report's stacks. OpenSSL decodes a certificate's extensions at its first use, under a lock, and later users check only
an atomic flag. The library is not built for TSan, which sees the copy and the comparison but not the flag. A node's check of its own certificate
usually makes that first use. This test's node is its own authority, so the other one was first used by two threads' handshakes.

**Fix.** Each authority is used once when it is loaded. Nothing is suppressed.

**Test.** That one. It fails too seldom to prove the fix.
