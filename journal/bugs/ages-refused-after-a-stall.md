# Just after a stall of the store, an age gets ERR though the clocks are right

State: open

Cost: none yet

**Found by** a model-made test of the core, with two deputies and MinIO paused for 7 s on a busy machine.

**How it shows.** After 4 of 12 pauses, an age of 20 s got `ERR` for up to 2 s, and the leader warned of the clocks. Seconds later it was served. No answer was wrong.

**Cause,** from reading. A span that is settled on readings which waited through the stall allows the date to be ahead by all of it. While that is the newest span, no age that ends before it can be bounded.
An age waits for better readings only after a step of the clock.

**No fix was tried,** for lack of time. The likeliest is to wait after a stall too.

**Test.** `AgesAfterAStall.OpenBugGetErrUntilTheClocksAreReadAgain` gives a timeline the bounds that the leader logged.
