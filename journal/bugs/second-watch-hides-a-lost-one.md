# Under `require-watch`, a second `WATCH` hid the loss of the first

State: fixed for a program that says how many it sends

Cost: none

**Found by** [a model-made review of four proofs](../review-of-four-proofs.md).

**How it showed.** A library that reconnects between two `WATCH` commands sends only the second on its new connection. That satisfied `require-watch`, so the transaction could overwrite the first key.

**Cause.** The name said only that there is a watch. A program that must read one key to learn the next cannot watch both at once.

**Fix.** A name that ends in `watches=N:require-watch` requires that many commands. The first form, `require-watch=N`, switched the guard off at a node of 0.3.0, as a model-made test of this fix showed. No default can do it, by [the same proof](../late-writes.md#a-client-loses-its-watch-on-reconnecting).
To refuse every second `WATCH` was considered. It would break sound programs that decide not to write, and never send `UNWATCH`.

**Test.** `test_the_name_can_require_several_watches`.
