# A node replaced a good certificate with one that peers refuse

State: partly fixed

Cost: none

**Found by** a model-made test of [the fix for renewals](renewed-certificate-ignored.md).

**Cause.** With no `--tls-ca`, an untrusted certificate only brought a warning, as it does for a lone node at its start.

**Fix.** If the old certificate is trusted, the new one must be.

**Open,** with no test. A new certificate is checked only against the new authority, which peers may lack. A self-signed one's dates are not checked, and a key with a passphrase brings a prompt.

**Test.** `test_a_certificate_that_the_system_trusts_is_not_swapped_for_one_that_it_does_not`.
