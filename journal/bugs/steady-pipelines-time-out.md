# Pipelines of a steady depth time out in a mild overload

State: fixed

Cost: under a flood of lookups for writes, the newest get goes first after 2.5 s and not 0.75 s

**Found by** a model-made test of the storage layers.

**How it shows.** On a MinIO that serves 300 gets a second, 150 connections each keep four uncached reads under way. In order, each would take 2 s. Yet 11 to 24% get `UNAVAILABLE`.

**Cause.** By a reading of the code: once a get has waited 750 ms, `S3Channel` sends the newest first. A connection's first read is always let in, so new gets keep coming, and the old ones wait until their readers give up.

**Fix.** The line keeps its order until a get has waited 2.5 s. A second cause refused 2% of the reads: when all of a pipeline's replies left together, its next read
[passed for a lone one](last-read-of-a-batch-refused.md).

**What lost,** on paper: to choose by the line's estimated length. Under a flood that hovers at the limit, and the gets that go in order are those about to be given up.

**What is left.** With more connections than the store can serve in a request's time, no order answers them all within 4 s. The manual now says so.

**Test.** `S3Line.KeepsItsOrderWhileTheOldestGetCanStillBeInTime`. It replaces a test with 160 real connections, which failed on a machine with five times too much load.
That one needed a proxy in Python to pass 160 gets a second, which it probably could not.

**The test's store needs the machine to itself.** The test failed once in CI, beside the five fault runs and eight simulators. Its 320 reads are in time only if the store serves about the 160 a second that it is set to.
In four runs on a loaded machine, which passed, the store fell to between 54 and 97 in its worst second. That the failing run was starved so is inferred. The test is unchanged, and now runs alone.
It has since been measured. On 32 cores with a load of about 170, the test failed twice in two runs. In the second, the store took from 37 to 158 gets a second, and never its 160.
