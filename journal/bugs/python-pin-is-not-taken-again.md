# A Python snapshot whose pin had lapsed did not pin again, and said nothing

State: fixed

Cost: none

**Found by** a model-made test of the clients. A snapshot with `pin_seconds=5` lost its pin while its node was paused for 9 s, and got `TooOldError` one retention later.
A later review saw that any `ValueError` also ended the renewal in silence, since it was taken for a closed client.

**Fix.** Pinning again was first rejected, because it would undo an operator's `UNPIN`, which is the documented way to end a forgotten snapshot. But a pin that was
renewed less than half its life ago cannot have lapsed. So only then does `NOPIN` end the renewal, with a warning. A closed client has its own exception. Other errors
are logged, and the renewal goes on.

**Tests.** `test_a_snapshot_pins_again_after_its_pin_has_lapsed`, `test_an_operators_unpin_is_final_and_logged` and
`test_an_unexpected_error_is_logged_and_does_not_end_a_renewal` in `tests/e2e/python_client/test_python_failures.py`.
