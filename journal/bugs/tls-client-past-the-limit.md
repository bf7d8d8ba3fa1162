# A TLS client past `--max-connections` was not told why

State: fixed

Cost: up to 32 descriptors beyond the limit, and a handshake for each refusal

The independent review of the limits left it as a lead. A plain client got `ERR max number of clients reached`, and a TLS
client only a closed connection, which looks like a fault of the network.

The refusal now goes through a stream of its own, which makes the handshake. A node keeps 32 of them for up to 5 s each, and
drops the oldest for a new one.

Test: `test_a_client_past_the_limit_is_told_why` in `tests/e2e/protocol/test_tls.py`.
