# A snapshot whose `PIN` was answered slowly took its lapse for an operator's `UNPIN`

State: fixed

Cost: none

**Found by** a model-made test of the clients.

**How it showed.** A proxy held the reply for 4 s, with `pin_seconds=3`. The renewals ended, and the open snapshot later raised `TooOldError`.

**Cause.** The pin's life was counted from the reply.

**Fix.** It is counted from the request, as it already was for renewals.

**Test.** `test_a_pin_that_lapsed_before_its_reply_came_is_replaced`.
