# Pipelines of a steady depth time out in a mild overload

State: open

Cost: none yet

**Found by** a model-made test of the storage layers.

**How it shows.** On a MinIO that serves 300 gets a second, 150 connections each keep four uncached reads under way. In order, each would take 2 s. Yet 11 to 24% get `UNAVAILABLE`.

**Cause.** By a reading of the code: once a get has waited 750 ms, `S3Channel` sends the newest first. A connection's first read is always let in, so new gets keep coming, and the old ones wait until their readers give up.

No fix has been tried.

**Test.** `test_pipelines_of_a_steady_depth_are_only_slowed` in `tests/e2e/limits/test_crowds.py`.
