# A client that shut TLS down waited for ever

State: fixed

Cost: none

Found by the independent review of limits. redis-py's asyncio client blocked for 30 s at each close. It sent TLS's
goodbye and waited for the node's, while the node waited for the socket to close.

A stream now takes a goodbye for the end of its input, and sends its own before it ends its output or closes.

Test: `test_a_goodbye_is_answered` in `tests/e2e/protocol/test_tls.py`.
