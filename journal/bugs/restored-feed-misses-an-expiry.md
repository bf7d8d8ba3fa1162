# A restored feed never deleted a key that expired just before the backup

State: fixed before its release

Cost: a backup's scans step over deleted rows and skip no gaps. A later backup spends one request on each new row that has expired and is not yet deleted.

A [model-made review](../review-of-four-features.md) found it. A key is absent from its deadline on, and the feed shows its delete a little later. A backup at a timestamp between the two left the row out.
A cursor at that timestamp went on in the restored cluster, so its consumer kept the key for ever.

`RANGE ... WITHEXPIRED` now gives such rows. A backup keeps them, `restore` gives them timers, and the first leader deletes them. The tools do not count them as rows.
Refusing every cursor after a restore would have been shorter, but would have taken a promise back.

Test: `test_a_restored_feed_deletes_a_key_that_expired_just_before_the_backup` in `tests/e2e/feed/test_changes.py`.
