# An upgrade from 0.2.0 loses the last records if MinIO misses them meanwhile

State: open

A model-made reading of each use of "not found" found it. The migration ends an old log at the first slot that gets, looks and a listing all miss. Those releases wrote nothing that vouches for
the end, so a log with hidden records looks just like a shorter one. A node whose note names a hidden record waits for it. Upgrade with all drives present.

To ask MinIO for its drives first, as [for a new store](hidden-store-taken-for-empty.md), has not been tried.

**Test.** `Migration.KeepsALastRecordThatTheStoreMissesMeanwhile`, which is expected to fail.
