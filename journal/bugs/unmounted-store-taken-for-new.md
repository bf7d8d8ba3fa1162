# An unmounted mount point was taken for a new store

State: fixed wherever the machine holds any sign of the store. The rest [cannot be](../first-init-on-an-unmounted-volume.md)

Cost: A small file in the user's state directory for each store on a volume.

The documents listed this as a limit, and a review showed it. With the volume missing, `init --if-needed` and `up` made an empty cluster, and `backup` a new chain, on
the disk below.

Only something outside the store can know that it should be there. The commands that make stores now refuse a missing or empty directory if `/etc/fstab`, or a note from
an earlier run, puts it under a mount point with nothing on it. The note names the mount point and not the store, so emptying a store to start again
still works. A flag such as `--new` was rejected: it would break every script, and scheduled commands would soon carry it.

A node's cache directory is [a third sign](old-cache-new-cluster.md), for a user with no lasting home.

Test: `test_no_store_is_made_where_a_volume_is_missing` in `tests/e2e/backup/test_naming_stores.py`.

Expected to fail: `test_no_store_is_made_where_an_unknown_volume_is_missing` in `tests/e2e/backup/test_naming_stores.py`.
