# A copy whose `cluster` has the same inode number becomes a second cluster

State: fixed

Cost: moving a store's files into another folder needs one `varve takeover --store-has-moved`. Renaming the folder does not.

**Found by** a [model-made review](../review-of-users-and-owners.md), on real processes. Release 0.4.0 compares the same number.

**How it shows.** A node starts on the copy while the original's is stopped, and then the original's starts. Both lead, with one cluster id, and both insert the same key.

| Copy of a directory store | Inodes | Result |
| --- | --- | --- |
| `cp -a` or `tar`, on one file system | Differ | Refused |
| `cp -a` or `tar`, from the new ext4 volume on which `init` ran to another | Differed, in three tries | Refused |
| `cp -al`, which makes hard links | The same | **Two clusters** |
| `cp -a` to the root of a new ext4 volume, of a store that had itself been moved that way | 12 on both | **Two clusters**, in three tries of three |

**Cause.** A directory's [birth](copy-at-the-same-address-forks.md) is the bare inode number of `cluster`. A new file system gives out its numbers in a fixed order, so the same steps give the same number.
The comparison of machines does not help on one machine, in containers or behind NFS.

**Options.**

| Option | Against it |
| --- | --- |
| Hash the file's time of birth into that field | 0.4.0 compares the field, and would refuse the true store after a rollback, at any other address. A hard link has the same time. |
| Log that time in a field of its own, and compare it where both sides have one | It needs care for mounts that report none. It cures only the new volume. |
| Log the inode of the store's folder too | It cures only the hard links, since the root of every ext4 volume has the same inode. |

**Fix.** The last two together, as `StoreFolder`. A leader of 0.4.0 drops the field, and then only the inode of `cluster` is compared, as before. On a mount that gives no time of birth, only the two inodes are.

**Tests.** `test_a_cluster_and_its_hard_linked_copy_do_not_both_take_writes` and `test_node_on_a_new_volume_with_the_same_inodes_does_not_lead`, in `tests/e2e/durability/test_own_store.py`.
