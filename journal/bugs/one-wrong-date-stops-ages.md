# One wrong date from the store stopped reads by age

State: fixed

Cost: none

**Found by** a model-made review.

**Cause.** A single date that was ahead was taken for a freeze of the leader, and no age could then be counted past it.

**Fix.** A reading that contradicts the one before narrows nothing until the next bears it out. A read whose own proof has the wrong date waits for the next proof.

**Test.** `Restarts.AreNotNeededToForgetOneWrongDateFromTheStore`
