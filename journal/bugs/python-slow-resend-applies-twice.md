# A resent commit of the Python client trickled in after its token had gone

State: fixed

Cost: a resent copy that cannot arrive within 105 s ends as an unknown outcome

The independent test of the clients found it. A commit of 2,000 values was resent over a link of 1 Mbit/s, took 161 s,
and applied twice. The socket's timeout applies to each piece that redis-py sends, so a copy that kept moving had no
limit. Each piece now gets only what is left of the token's budget.

`test_a_resent_copy_that_trickles_is_given_up_within_its_tokens_life` in `tests/e2e/python_client/test_python_failures.py` shows it.
