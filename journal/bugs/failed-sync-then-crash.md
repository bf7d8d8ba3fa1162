# A failed sync, a crash and a power cut left a gap in the log

State: fixed

Cost: with no journal, two `fchmod`s for each record, and a copy of one that a reader finds unsynced, which needs room

A model-made test of disks found it, on ext4 with no journal. After a failed sync of a folder, Linux lets the next succeed without writing it. The writer marked the file so that a reader would renew its name,
but only after the failure, and it could die first. It now sets the mark before the name appears, and clears it after the sync.

**Test.** `PowerCut.RecordWhoseWriterDiedInAFailedSyncSurvivesOnceFound`.
