# Reads make a slow store seem too slow for the lease

State: open

Cost: none yet

**Found by** a model-made test of epochs and deputies.

**How it shows.** With no deputies and MinIO 0.7 s away, 100 fresh reads a second make the leader log that a request takes over a second. It stops answering its followers, and may hand over.

**Cause.** Readers' overlapping looks fill the channel that the checks beside each create use. `StorePace` takes the wait there for the store's own time.

No fix has been tried.

**Test.** `test_reads_do_not_make_a_store_seem_too_slow`.
