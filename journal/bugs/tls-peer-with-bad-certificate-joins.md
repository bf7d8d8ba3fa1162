# A node with a bad certificate joined, and could be handed the lead

State: fixed

Cost: a node whose own certificate is untrusted, expired or for another host no longer starts

Found by the independent review of limits. Only the dialling end checked a certificate, and a follower always dials.
Once such a node led, no other could reach it.

The peer port now demands a trusted certificate. It is checked as a server's, so one with no client use still works. The
accepting end does not know the dialler's advertised host, so each node checks its own certificate against that at its
start, and exits with 2. With no `--tls-ca`, an unknown signer is only logged, since a lone node with a self-signed
certificate is sound; its peers refuse it either way.

Tests: `test_a_node_with_a_bad_certificate_does_not_start` and `test_a_peer_that_trusts_itself_is_refused_all_the_same`
in `tests/e2e/protocol/test_tls.py`.
