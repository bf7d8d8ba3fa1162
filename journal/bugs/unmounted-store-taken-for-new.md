# An unmounted mount point was taken for a new store

State: partly fixed

Cost: A small file in the user's state directory for each store on a volume.

The documents listed this as a limit, and a review showed it. With the volume missing, `init --if-needed` and `up` made an empty cluster, and `backup` a new chain, on
the disk below.

Only something outside the store can know that it should be there. The commands that make stores now refuse a missing or empty directory if `/etc/fstab`, or a note from
an earlier run, puts it under a mount point with nothing on it. The note names the mount point and not the store, so emptying a store to start again
still works. A flag such as `--new` was rejected: it would break every script, and scheduled commands would soon carry it.

A volume that is not in `/etc/fstab` is not known to a user who has no lasting home, or on the first run of this release. Nothing on such a machine tells it from a new store: the
same command meets the same empty folder and the same files as in a first run, which must succeed. So no fix is possible but a flag. A mark under the mount cannot be made while the volume covers it, and one beside the mount point
needs root, and is lost with a container as the note is.

Test: `test_no_store_is_made_where_a_volume_is_missing` in `tests/e2e/backup/test_naming_stores.py`.

Expected to fail: `test_no_store_is_made_where_an_unknown_volume_is_missing` in `tests/e2e/backup/test_naming_stores.py`.
