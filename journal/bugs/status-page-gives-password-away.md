# The password went to whatever listened at a stopped node's address

State: fixed

Cost: two round trips for each new connection with a password, and the new clients cannot log in to a node of 0.3.0

A model-made test of the server stopped a node, listened at its client port, and asked another node for `/status.json`, which takes no password.
It heard `AUTH` and the password. The tools and the Python client did the same at any address that they had been given or had learned.

**Cause.** Each logged in first, and asked who had answered afterwards.

**Fix.** They use [`LOGIN`](../proving-the-password.md), and send no request until the node has proved itself too.

**Test.** `tests/e2e/protocol/test_login.py`.
