# An export undid an operator's `UNPIN`

State: fixed

Cost: a tool whose clock stopped for longer than its pin lived takes the lapse for an `UNPIN`, and goes on without a pin

**Found by** a model, looking in the tools for [the Python client's mistakes](snapshot-pins-across-forks.md).

**How it showed.** The manual says to `UNPIN` a forgotten pin. That of an export into a pipe that nobody read was back
within 10 s, if the horizon had not passed it by then. `scan`, `backup` and `bench` use the same `Pin`.

**Cause.** [The renewal](export-loses-pin.md) took every `NOPIN` for a lapse.

**Fix.** A pin that is gone before its last renewal has run out cannot have lapsed. The tool logs that, and goes on
until it ends or gets `TOOOLD`.

**Test.** `test_an_export_leaves_an_operators_unpin_alone` in `tests/e2e/transfer/test_export_pin.py`.
