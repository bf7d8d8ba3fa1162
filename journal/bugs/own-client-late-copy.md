# Varve's own clients applied an acknowledged write twice, if a proxy held its first copy

State: fixed

Cost: an `INFO` every 10 s from a client that writes; an unknown outcome is reported up to one timeout later; a token's row is up to 8 bytes longer

**Found by** an independent, model-made review of release 0.2.0.

**How it showed.** A proxy held the Python client's `put` for four minutes. The client timed out, sent it again elsewhere, and then wrote a newer value. The held copy arrived
after its token was forgotten, and replaced that value. `varve import` had the same fault.

**Cause.** A token lived for the sum of the stages of a copy's way. The stage in the network was bounded by the client's reset, which does not reach bytes that a proxy has taken.

**Fix.** Each copy carries [`NOTAFTER`](../late-writes.md), and a token outlives the deadlines of all its write's copies.

**Tests**, in `tests/e2e/writes/test_deadlines.py`: `test_a_copy_that_a_proxy_holds_past_its_tokens_life_is_not_applied_again` and
`test_a_write_that_the_python_client_gave_up_never_lands`. `Token.OutlivesItsDeadlineHoweverFarThatIs` fails if either a merge or the dropping of whole tables ignores the deadline.
