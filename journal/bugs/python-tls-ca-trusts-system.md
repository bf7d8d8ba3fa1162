# The Python client's tls_ca also trusted the system's authorities

State: fixed

Cost: a program that relied on both must put them in one file

The independent review of the promises found it in the documents. redis-py adds a given file to the system's
authorities, so any public authority could vouch for a node. The client now makes its own TLS context from that file
alone, as `--tls-ca` does. An empty `tls_ca` is an error.

`test_a_password_and_tls` in `tests/e2e/python_client/test_python_client.py` shows it.
