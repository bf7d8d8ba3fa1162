# `repin` raised a refusal after it had been applied

State: fixed

Cost: none

**Found by** a model-made test of the clients.

**How it showed.** A pin of 24 h was cut to 20 s. The first reply was lost, the second copy got `OK`, and then the node stopped. The call raised `UnreachableError`, so its caller believed in 24 h.

**Cause.** `pin` and `repin` renew the pin while they outwait a copy in doubt. A renewal's refusal stood for the whole call.

**Fix.** It becomes `UnknownOutcomeError`, unless it says that the pin is gone.

**Test.** `test_a_repin_that_was_applied_is_not_refused_with_its_renewal`.
