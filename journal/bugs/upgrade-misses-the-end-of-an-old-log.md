# An upgrade from 0.2.0 loses the last records if MinIO misses them meanwhile

State: fixed where MinIO reports a fault of its drives, and open where it gives no sign

A model-made reading of each use of "not found" found it. The migration ends an old log at the first slot that gets, looks and a listing all miss. Those releases wrote nothing that vouches for
the end, so a log with hidden records looks just like a shorter one. A node whose note names a hidden record waits for it. Upgrade with all drives present.

The migration now [asks MinIO for its drives](upgrade-misses-hidden-records.md), and [outwaits a late report](upgrade-trusts-a-late-report.md).

**Test.** `Migration.KeepsALastRecordThatTheStoreMissesMeanwhile`, which is expected to fail.
