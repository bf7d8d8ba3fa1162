# A repeated call of the Python client resent past its token's life

State: fixed

Cost: a call with the caller's token ends within 45 s

The independent review of the clients found it. A call repeated with `error.token` at 58 s got a fresh 55 s of
resending, and a copy that arrived at 111 s applied twice. A long `timeout` could keep a copy in the kernel for longer
still.

A call cannot know when the caller's token was first used, so it now assumes the worst that the documents allow, 60 s
ago, and has only the 45 s for delivery. Any copy that follows one in doubt has its connection reset at the end of that
budget. Putting the time into the token was rejected, since it would cover only tokens that the client makes.

Two tests in `tests/e2e/python_client/test_python_failures.py` show it:
`test_a_repeated_call_stops_within_the_life_of_the_first_calls_token`, and the one after it.
