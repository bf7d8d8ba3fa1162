# Over TLS, a write can start after its client has given up

State: open

Cost: none yet

The independent test of the fix for [abandoned writes](abandoned-write-commits-later.md) found it. A node takes a close
after 0.1 s of quiet for giving up. TLS's goodbye is data, so a node that sees it at once finds no quiet, and starts the
writes that were waiting. One then landed on a newer value.

No fix has been tried. The quiet should be measured up to the last bytes of a request, not of the socket.

`test_no_write_starts_after_its_client_has_given_up_with_a_goodbye` in `tests/e2e/test_tls.py` shows it.
