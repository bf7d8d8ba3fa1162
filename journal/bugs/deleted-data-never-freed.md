# Deleted values can stay in a quiet store for good

State: open

Cost: none yet

**Found by** a model-made test of the storage layers.

**How it shows.** Documents are overwritten 16 times, and deleted before the horizon has passed the old versions. With no key left and no backlog, their last values are still stored hundreds of checkpoints later.

**Cause.** Only the flush that overwrites a sampled row marks it dead. A purge of the old versions draws new samples, whose deletes were flushed before, so a table that is all dead looks mostly live.

No fix has been tried.

**Test.** `DeletedRows.OpenBugStayForGoodIfTheyHadManyVersions`.
