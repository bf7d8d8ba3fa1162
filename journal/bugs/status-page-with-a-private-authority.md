# A lone node whose certificate a private authority signed showed itself as down

State: fixed

Cost: none

**Found by** a tester of the tools. With no `--tls-ca`, the status page said that the node did not answer, while `/readyz` was 200. So it did for a self-signed certificate that named another host.

**Cause.** The page asks its own node as a client does, and loaded the node's certificate as an authority. OpenSSL takes only a self-signed one for that, and still checked the name.

**Fix.** That connection accepts exactly the node's own certificate, and no other.

**Test.** `test_a_lone_node_that_trusts_no_authority_sees_itself` in `tests/e2e/protocol/test_tls.py`
