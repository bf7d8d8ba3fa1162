# A restored cluster answered for a past that it never had

State: fixed

Cost: The cluster's state gains a field, which only a restored cluster uses.

The list of known bugs had it. Back up `stock` = 10, write 50 at T, lose the store and restore: `GETAT T stock` gave 10, and `UPDATE stock 49 READAT T` committed. The new cluster's horizon was the backup, and it took the time since then for time with no writes.

A restore now records the span after the backup as lost, and the first leader ends the span at its own start. The old cluster may have run until then. Reads, pins and `READAT` in it get `TOOOLD`, and the horizon jumps over it. Moving the horizon to the start would have been
simpler, but the backup's own timestamp is promised to stay readable. A cluster that an earlier release restored has no such record, so [its span is inferred](old-restore-answers-lost-time.md).

Test: `test_restored_cluster_refuses_the_past_that_it_never_had` in `tests/e2e/backup/test_backup.py`.
