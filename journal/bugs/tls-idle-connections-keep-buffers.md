# An idle TLS connection kept a buffer as large as its largest read

State: fixed

Cost: a small allocation for each read and large write over TLS; not measured

Found by the independent review of limits. Each idle connection held about 220 KiB that no budget counted.

OpenSSL's memory buffers never shrink. Input is now read in place, and an output buffer that has grown is replaced.

Test: `test_idle_connections_keep_no_buffers` in `tests/e2e/protocol/test_tls.py`.
