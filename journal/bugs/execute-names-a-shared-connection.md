# Python's `execute` could name a shared connection

State: fixed

Cost: `execute("CLIENT SETNAME", ...)` raises `ValueError`

**Found by** a model-made test of the Python client.

**How it showed.** After a name that ends in `require-multi`, other callers' plain writes got `UNKNOWN`.

**Cause.** The list of commands that change a connection lacked this one.

**Fix.** It is refused like the others.

**Test.** That of `execute`'s refusals, in `tests/e2e/python_client/test_python_client.py`.
