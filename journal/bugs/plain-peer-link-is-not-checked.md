# Without TLS, a peer link is checked only at its start

State: open

Cost: none

Known from the design. Both ends prove the cluster's secret, and after that whoever can change the link's bytes is
believed. Off loopback, `serve` demands a password but not TLS.

No fix was tried. TLS cures it, and a second way to sign messages would repeat what TLS does.

Test: `test_a_message_that_was_changed_on_a_plain_link_is_not_believed` in `tests/e2e/protocol/test_plain_links.py`, which is
expected to fail.
