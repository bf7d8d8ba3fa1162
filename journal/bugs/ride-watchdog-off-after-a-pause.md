# A follower's protocol could wait out a stall of the serving thread

State: fixed

Cost: one more lock in a turn that skips its poll

**Found by** a model-made review, from reading.

**Cause.** A busy loop pauses between polls, and the ride's watchdog is off while it sleeps. If a post ended the pause, the loop ran its posts with the watchdog still off.

**Fix.** Such a turn tells the ride that it is awake.

**Test.** `RideTest.TheRiderLeavesACarrierThatIsStuckInAPostThatEndedItsPause`.
