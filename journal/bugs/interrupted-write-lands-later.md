# A write whose Python call was interrupted could land after the call

State: fixed

Cost: Ctrl-C during a write takes until its deadline and 3 s more, which is 9 s by default. A second one ends the wait.

**Found by** a model-made comparison of the manual's pages ([contradictions](../contradictions.md)).

**How it showed.** A signal handler raised an exception, as Ctrl-C and a job's time limit do, while a relay held the write. The call ended at once, before the write's deadline. So the program could write a newer value, and the old one land on it.

**Cause.** The client counted a copy as in doubt, and outwaited it, only after errors of its own.

**Fix.** Any other exception puts the copy in doubt too, and `Deadlines.holding_interrupts` waits before it passes that on. Pins, settings and handovers do the same.
To spend the token would be quicker, but needs a leader, and is not allowed for a caller's token. It was not tried.

**Test.** `test_an_interrupted_call_ends_only_once_its_deadline_has_passed`.
