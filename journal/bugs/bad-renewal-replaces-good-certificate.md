# A node replaced a good certificate with one that peers refuse

State: fixed, if a peer answers

Cost: a new authority takes three steps, or a restart. A renewal takes 2 s longer.

**Found by** a model-made test of [the fix for renewals](renewed-certificate-ignored.md).

**Cause.** With no `--tls-ca`, an untrusted certificate only brought a warning, as it does for a lone node at its start.

**Fix.** If the old certificate is trusted, the new one must be.

**Later fixes.** A node with peers takes new files only if they and its old ones accept each other, unless the old have expired. Dates are checked for a self-signed certificate too, which has no test.
A key with a passphrase is refused: another model-made test showed that OpenSSL's prompt hung the main thread of a node with a terminal. It also found that `/readyz` looked only at the first certificate of a chain.

**The last fix.** If only one node's `--tls-ca` was given a new authority, that node took a certificate from it, since its own files cannot show what peers trust. It now shows the certificate to each peer first, and waits up to 10 s for a silent one.
The first attempt saw no refusal: in TLS 1.3 the dialler finishes before it is judged, and nodes closed without sending their alert. They now send it. A peer of 0.3.0 does not, so the node waits 2 s before its goodbye, and takes an earlier close for a refusal. Each trial also makes a peer log a link that closed.

**Tests.** In `tests/e2e/protocol/test_tls.py`: `test_a_certificate_that_the_system_trusts_is_not_swapped_for_one_that_it_does_not`, `test_an_authority_is_not_swapped_under_peers_in_one_step`,
`test_a_key_with_a_passphrase_brings_no_prompt` and `test_a_node_whose_certificate_has_expired_is_not_ready`. `test_a_certificate_is_not_taken_up_if_only_its_own_node_trusts_it` and `test_a_peer_that_closes_with_no_alert_has_refused_a_certificate` show the last fix.
