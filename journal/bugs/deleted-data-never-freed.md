# Deleted values can stay in a quiet store for good

State: fixed

Cost: a step of compaction looks up each sample that it newly draws, in the runs above it

**Found by** a model-made test of the storage layers.

**How it shows.** Documents are overwritten 16 times, and deleted before the horizon has passed the old versions. With no key left and no backlog, their last values are still stored hundreds of checkpoints later.

**Cause.** Only the flush that overwrites a sampled row marks it dead. A purge of the old versions draws new samples, whose deletes were flushed before, so a table that is all dead looks mostly live.

**Fix.** A compaction looks up its new samples in the newer runs. The leader then looks them up in ingest and in what was flushed meanwhile, and a flush that begins before the compaction is committed watches for them too.

**Rejected, on paper.** Giving new samples the fate of the old ones needs no read, but a guessed mark hides a later delete from its flush, and a table with no old sample would be purged for ever. Purging every range with a delete above it would rewrite a whole store for a few deletes, and miss overwrites.

**What is left.** A lookup that fails leaves its sample unmarked. Samples that an earlier release drew are not looked up, so what it left goes only with the next merge or purge of that range.

**Tests.** `DeletedRows.AreFreedThoughTheyHadManyVersions`, and the two after it, in which the deletes are flushed beside the purge.
