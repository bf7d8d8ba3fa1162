# The Python client lost a relative `tls_ca` when the program changed directory

State: fixed

Cost: none

**Found by** a tester of the clients. After `os.chdir`, each new connection failed with "No such file or directory".

**Cause.** The file is read for each connection. **Fix.** `connect` makes its path absolute.

The same tester found that Python 3.13 refuses an authority with no `keyUsage`. That is Python's own rule, and the manual now gives it.

**Test.** `test_a_password_and_tls` in `tests/e2e/python_client/test_python_client.py`
