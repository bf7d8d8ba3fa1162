# Large values that no write waited for stayed in memory

State: fixed

Cost: while all uploads are busy, the queue is looked through every 50 ms

**Found by** a model-made test of nodes under strain, by reading.

**How it showed.** In a stalled store, large writes timed out or their clients left. Up to 512 MiB of their values stayed, outside `--client-buffers`, and new writes got `OVERLOADED` for them.

**Cause.** A value counts against its connection only while its write waits. The packer looked at its queue only when an upload ended.

**Fix.** The packer drops the values whose futures are gone. The four blobs that are on their way stay until the store answers.

**Test.** `BlobTest.AStalledStoreKeepsNoValueThatNobodyWaitsFor`.
