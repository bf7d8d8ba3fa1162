# Stores that lose acknowledged writes were accepted

State: fixed where a node can see the fault, and open where it cannot

Cost: one more request to MinIO in each trial. Stores that were accepted are now refused, and a trial on a MinIO that does not sync needs `VARVE_ACCEPT_NO_JOURNAL=yes` too. A key for MinIO needs `admin:ServerInfo`.

**Found by** a model-made review of the manual, which only warned of them. Each row with a test was first shown with a real `init`, which exited with 0.

| Store | What a node can see | Test |
| --- | --- | --- |
| MinIO without `MINIO_FS_OSYNC`, though `VARVE_S3_SYNCS` says that it syncs | `/minio/admin/v3/info` lists each server's variables. | `test_minio_is_asked_whether_it_syncs` |
| The same, with a key that may not ask | The refusal. The command exits with 1 and names the permission. A running leader goes on. | `test_minio_that_does_not_sync_is_refused_by_a_key_that_may_not_ask` |
| A second pool that the races miss | The list of drives counts the pools. | `test_a_second_pool_is_refused_though_no_race_shows_it`, with that list mocked |
| Half parity, behind a proxy that drops the quorums | The same list gives the parity. MinIO gives its default there until it has read its settings, so the node asks for 5 s, and then exits with 1, not 2. | `test_half_parity_is_refused_behind_a_proxy_that_drops_the_quorums` |
| MinIO with `/minio/` hidden | Its name, or its header on a missed `HEAD`. With virtual addressing, those paths are now asked of the endpoint's own host, which was tried once and has no test. | `Trial.RefusesAMinioWhoseProxyHidesItsLayout`, on a mock |
| `nobarrier` and its like, beyond ext4 | The mount's options. Only Btrfs was run. | `test_other_mounts_that_a_power_cut_harms_are_refused` |
| No journal under an overlay | The path of the upper layer leads nowhere in a container. But `statfs` gives that layer's totals, which pick it out among the other mounts. | The same |
| Memory | The type. `/tmp` and `/dev/shm` stay allowed, since whoever names them asks for a trial. | The same |
| A synchronised folder | The tool's mark, in a folder above | `test_a_folder_that_a_tool_synchronises_is_only_read` |

## What no node can tell

A node knows only its settings and the answers to its requests. Take a store that syncs, and one that gives the same answers at the same times from memory. Until the power is cut, a
node does the same on both, so whatever it acknowledges on the first, it acknowledges on the second. Timing does not part them either, since a cache with a battery is as quick and is safe.
To refuse the second is therefore to refuse the first.

That covers a disk that ignores flushes, an NFS server's export options and file system, which the protocol does not carry, a proxy that drops every sign
of MinIO, and a tool that synchronises without a mark.

At first `admin:ServerInfo` was not demanded, since it shows a key all of MinIO's variables, and only those that are named like passwords or keys are hidden. But then the most careful keys had no check,
and MinIO's default is the unsafe one. `VARVE_ACCEPT_NO_JOURNAL` stays, for whoever will not give that permission, and since a store must be served to be backed up.
MinIO is not asked while a drive is away, and a passing failure of the question refuses nothing: the leader's next trial asks again. ZFS's `sync=disabled` was not tried, for want of ZFS.

An overlay whose disk cannot be found [is now refused](overlay-on-an-unknown-disk.md).
