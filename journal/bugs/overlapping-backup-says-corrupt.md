# A backup that another overtook called a sound store corrupt

State: fixed

Cost: a backup that misses an object looks for a newer root before it fails

**Found by** the third review of the operator's tools.

**How it showed.** Of backups that overlapped, a slow one said "CORRUPT the backup store has lost ...", or that a table was missing. `verify` passed.
Of two first backups, one said that the store was not empty.

**Cause.** The other backup's sweep had rightly deleted the object, or the other had just made the store. Nothing looked again.

**Fix.** `LoadBackups` moves on to a newer root. A backup that misses an object later says that another finished first, if one has. A first backup uses the store that its rival made.

**Test.** `test_an_overtaken_backup_does_not_blame_the_store` and `test_first_backups_share_the_store_that_one_of_them_makes`.
