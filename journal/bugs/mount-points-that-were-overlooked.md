# A store was made on a bare mount point that the system knew of

State: fixed, for mount units in `/etc/systemd/system` and for a link that both `/etc/fstab` and the command use

Cost: a unit for a volume that is gone must be removed before a store is made there

**Found by** [a model-made review of four proofs](../review-of-four-proofs.md).

**How it showed.** `init --if-needed` made an empty cluster on the disk below, though a mount unit named the volume, or `/etc/fstab` did through a symbolic link.

**Cause.** Units were not read. The store's path had its links resolved, and was compared with entries that had not.

**Fix.** Units count like `/etc/fstab`, which is also searched for the path as it was given. Other entries' links are not followed, since that could hang on an unrelated dead mount.

**Test.** `test_no_store_is_made_where_the_system_expects_a_volume`.
