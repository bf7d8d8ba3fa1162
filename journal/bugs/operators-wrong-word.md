# An operator's wrong word to `backup` or `restore` is believed

State: open. No fix can exist.

Cost: none

**Found by** a model-made review of the journal's own caveats.

**How it shows.** With `--not-a-copy`, a copy of a cluster backs up into the original's backup store, and in time pushes out its backups. With `--backup-clock-was-slow`, the restore of a cluster that really was ahead
answers for timestamps whose writes it lacks.

**Cause.** Each option settles a question for which no evidence is left. [A copy](copy-of-store-taken-by-backup-store.md) that has had 32 leaders since looks like the original after as many.
[A slow clock at the backup](slow-clock-at-backup.md) looks like a cluster and a store that are both fast. Where the leaders do show a copy, it is refused in spite of the option.

**What lost,** on paper. Without the options nobody could be wrong, but the real cluster would be shut out of its backups, and one slow clock would cost every restore its dates.

**Tests,** both expected to fail: `test_a_copy_is_refused_though_the_operator_vouches_for_it` and `test_a_restore_that_wrongly_blames_the_backups_clock_refuses_what_it_lacks`.
