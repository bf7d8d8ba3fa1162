# Over TLS, a write can start after its client has given up

State: fixed

Cost: over TLS, a clock reading for each read and send, and up to 64 KiB more of a connection's input is read ahead

The independent test of the fix for [abandoned writes](abandoned-write-commits-later.md) found it. A node takes a close
after 0.1 s of quiet for giving up. TLS's goodbye is data, so a node that sees it at once finds no quiet, and starts the
writes that were waiting. One then landed on a newer value.

With TLS the quiet now runs from the node's own last read of a request, or its last send. That alone left three holes.

- Some libraries say goodbye and keep the socket open until the answer comes. The goodbye now counts as the close.
- A node that had requests waiting read no further, so it did not see such a goodbye. It now reads 64 KiB ahead. Behind
  more than that, it sees only the socket's close.
- After a pause the node reads the request and the goodbye together, and the kernel knows only the time of the last. A
  goodbye that is found within 0.1 s of a pause now counts as giving up. Receive timestamps were considered and not tried:
  TCP gives one time for each read, which is that of its last packet.

Tests: the three on goodbyes at the end of `tests/e2e/protocol/test_tls.py`. The first replaces the expected failure. It holds the
writes behind a `DIGEST` of a coming timestamp, and leaves out any try in which the test itself was too slow.
