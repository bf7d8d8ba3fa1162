# Bytes after TLS's goodbye were kept without bound

State: fixed

Cost: a TLS hello must fit in one record, or arrive all at once

Found by the independent review of limits. With no password, a connection that said goodbye and went on sending took a
node past 1 GiB in 0.3 s, on the client port or the peer port.

All input went into a memory buffer, which OpenSSL no longer reads after a goodbye, and the goodbye was taken for
success. Now OpenSSL reads the loop's own buffer in place, so there is nothing to grow, and a goodbye ends the input.

Two more buffers could grow before login. The header of a long hello made OpenSSL set aside room for all of it, and is
now refused. Alerts that the other end provokes and does not read are limited to 64 KiB; no test covers that.

Tests: `test_bytes_after_a_goodbye_are_not_taken` and `test_a_hello_that_goes_on_is_refused` in `tests/e2e/protocol/test_tls.py`.
