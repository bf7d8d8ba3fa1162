# The last read of a fixed batch is refused in an overload

State: fixed

Cost: the first lone read after a batch is not refused either

**Found by** a model-made test of the storage layers.

**How it shows.** On a store that serves 300 gets a second, 150 connections each send four uncached reads, wait for them, and repeat. About 40% of the fourth reads get `UNAVAILABLE`, with the advice to send fewer.

**Cause.** `ReadPipeline::Admit` takes a read for a lone one if no other is left in the pipeline, as is so at the end of every batch.

**Fix.** A read is a lone one only if it found the pipeline empty when it came, and so did the read before it.

**Tests.** `BusyStoreReads.RefuseNothingOfAFixedBatch`.
