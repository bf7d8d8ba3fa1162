# Reads make a slow store seem too slow for the lease

State: fixed

Cost: up to 50 more connections from a leader to a slow store

**Found by** a model-made test of epochs and deputies.

**How it shows.** With no deputies and MinIO 0.7 s away, 100 fresh reads a second make the leader log that a request takes over a second. It stops answering its followers, and may hand over.

**Cause.** Readers' overlapping looks fill the channel that the checks beside each create use. `StorePace` takes the wait there for the store's own time.

**Fix.** The channel has room for all of the readers' looks besides the log's. We first halved the looks that overlap. That ended the warnings too, but a median read on a store 40 ms away then took 45 ms, where a test allows 44.

**Test.** `test_reads_do_not_make_a_store_seem_too_slow`.
