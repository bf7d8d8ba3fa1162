# A store was made on a bare mount point that the system knew of

State: fixed, but for a link that lies on a third volume, and maps of autofs that are not files

Cost: a unit for a volume that is gone must be removed before a store is made there

**Found by** [a model-made review of four proofs](../review-of-four-proofs.md).

**How it showed.** `init --if-needed` made an empty cluster on the disk below, though a mount unit named the volume, or `/etc/fstab` did through a symbolic link.

**Cause.** Units were not read. The store's path had its links resolved, and was compared with entries that had not.

**Fix.** `PlannedMounts` lists the entries of `/etc/fstab`, of the units and drop-ins under `/etc`, `/run` and `/usr/local`, and of the maps of autofs. An entry's links are followed if it lies on a volume that the store's path crosses anyway.
To follow the others could hang on an unrelated dead mount. A link that leads to such a mount still can, while a store is being made.

Units in `/usr/lib` count only through the link that enables them. Distributions ship an unused `tmp.mount`, which would forbid a store under `/tmp`.

**Test.** `test_no_store_is_made_where_the_system_expects_a_volume`.
