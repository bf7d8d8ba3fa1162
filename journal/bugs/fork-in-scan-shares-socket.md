# Parent and child took each other's pages of a scan

State: fixed

Cost: none

The independent review of the clients found it. After a fork in the middle of a scan, both processes ended with no
error, and each with about half of the rows.

The request for the next page was already on its way, and both read the one socket. Both then pooled it as their own. A
connection now belongs to the process that opened it, and a child asks for its page again. The client's locks are made
anew in a child, since the thread that held one is not there.

`tests/e2e/python_client/test_python_forks.py` shows both.
