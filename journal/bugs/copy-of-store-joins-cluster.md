# A node on a copy of the store joined the original cluster

State: fixed, but for an image of a disk. The other copies that are listed below [were refused later](stopped-copy-forks.md).

Cost: peer protocol 5; a node's first link to a leader costs one record and one get; a node that lags behind a fence is no member until it has read it; a disk that moves to another machine after a crash needs `takeover --store-has-moved`

Found by the independent reviews of the log and of limits. A copy has the cluster's id, its secret and its leader's
address. A node that was started on it followed the original's leader by pushes, and never looked in its own store. Its
writes committed in the original, while their large values went to the copy.

Before a process says hello to its first leader, it now has that leader write a record, and looks for it in its own store.
If it is not there, and not collected, and the node's own log names no later leader, the node exits. One proof is enough
for a process: it reads every later fence from its own store, and a leader drops a follower whose log is in another epoch.
So failovers cost no more. A replay also took records from peers' caches, and could have run past the end of the copy. It
now does so only for records that its own store reaches beyond.

Moving a store and changing `--store` one node at a time is caught the same way. A moved node that finds no leader at the
copy's address, such as the leader itself, is caught by [its note](k5-lost-log-tail-is-silent.md).

Rejected without being built: a challenge that the follower writes, which fails in a full store; and waiting to see the
node's own log grow, which a node that is far behind under load may never see.

A copy whose node had an empty cache and could not reach that leader still became a second cluster with the same id. We had thought that nothing
could tell it from the original. But a copy is in another place. Each leader now logs two hashes: of the store's address, and of the inode or date of its
object `cluster`. A node for which both differ does not stand unless that leader handed over, and exits once the log has stood still for a lease.
One hash would not do: nodes may mount one store at different paths, and objects may be put back where they were.

That costs a store which is moved after a crash or a SIGINT one command, `varve takeover --store-has-moved`.
A test of the fix found that this hit the folder of `varve up`, which now stops its nodes by SIGTERM. These copies still pass:

- One of a cluster that was stopped cleanly. That is how a store is moved, and only what the operator starts later makes it a fork.
- An image of a whole disk, which keeps the inode, on a machine of the same name, in a container, or behind NFS.
- One whose last leader ran 0.3.0, had yet to confirm its first batch, or started while MinIO's listing lacked `cluster`.

On real processes, the first two each gave two clusters that both inserted one key. No fix can exist for an image. Mounted at the same path, it is byte for byte the disk after a power cut,
where a node must lead without help, and a leader that is out of reach is as silent as a dead one. The device's number and the boot's id differ after a reboot too. A stopped copy is likewise a store that has moved.
Demanding `--store-has-moved` for every move would only have the operator say so, and the original could still be started.
The two tests named `..._do_not_both_take_writes` are expected to fail.

**An image on another machine** passed too, as if it were a shared mount, until [a review](../review-of-later-proofs.md) saw that a local file system is none. A leader on one now logs hashes of its machine's name and boot id, and
a node on one for which both differ is on a copy. The name alone would refuse a machine that was renamed. A container's name may be new at each start, so that a power cut changes both, and its
`/etc/machine-id` comes with its image. So a process in a namespace of host names logs and compares nothing.

**A stopped copy** was weighed again. Refusing it takes only the removal of the test for a handover in `Follower::MayBeOnACopy`. But the likely fork is a move after which one node keeps the old path, and there the operator
would give the flag. To close that, the move must write to the original, which may be read-only, gone, or meant to live on. And every copied folder of `varve up` would be refused again. It was not built.

Tests: `test_node_on_an_image_on_another_machine_does_not_lead`, `test_node_leads_on_its_own_disk_after_a_crash`, `test_node_on_a_copy_does_not_lead_if_the_original_is_silent`, `test_node_on_a_copy_does_not_join_the_original` and `test_node_that_is_moved_to_an_old_copy_says_so` in
`tests/e2e/durability/test_own_store.py`.
