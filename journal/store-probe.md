# Racing the start-up probe

The probe created a name twice, one after the other. MinIO with two pools passes that, in 100 of 100 tries,
yet lets two creates that arrive together both succeed. My reading is that each looks in every pool, finds
nothing, and picks a pool at random, with no lock that covers both.

All figures are from MinIO 2025-01 on loopback, on a 32-core machine with a load average of 50 to 180.

## The shape of a race

The share of races with more than one winner, from 96 to 384 races each:

| Racers | Races at a time | Two pools of four drives | Two pools of two, on one core |
| --- | --- | --- | --- |
| 2 | 1 | 10% | 9% |
| 2 | 16 | 32% | 47% |
| 3 | 10 | 50% | 73% |
| 4 | 1 | 37% | 8% |
| 4 | 8 | 60% | 76% |
| 8 | 4 | 72% | 75% |

I had expected races side by side to spoil each other's timing. The opposite is true: a lone racer often
finishes before the next is read, while a busy server interleaves them. One pool had no double winner in 1,200 races.

## The count

With four racers and eight races at a time, in four heats:

| | Races | Caught | Fewest in one probe |
| --- | --- | --- | --- |
| One prober | 4,800 | 57.5% (the worst heat, 55%) | 10 of 32 |
| 16 at once | 2,560 | 66% | 13 |
| The server on one core | 1,600 | 81% | 21 |
| Both on one core | 960 | 84% | 23 |

Thirty-two races miss less than once in a million at any rate from 35.1%, and about once in 10^11 at 55%, if
races are independent. The margin is for other machines. It does not cover pools so unequal that nearly
every object goes to one, nor a pool that is added while nodes run.

## The cost

Median milliseconds for a probe, before and after:

| Store | One prober | 16 at once |
| --- | --- | --- |
| A directory | 21, 120 | 29, 437 |
| A directory with a 60 ms delay | 324, 426 | 327, 447 |
| MinIO, one pool | 27, 273 | 84, 1,215 |
| The same with a 60 ms delay | 329, 659 | 328, 3,167 |

The round trips are still five. The rest is the server's work: starved of CPU, this MinIO answered 500 to
1,700 creates a second. At the low end, 16 probes at once held a running leader's write for up to 0.8 s, and 64 for
3.6 s. Smaller heats would queue less, but the first table shows that they catch less.

## A full store

A node must start on a full store, or nobody frees it. Two ways were not built:

- A record of an earlier pass. Stores that 0.1.0 wrote have none, so an upgrade could not rescue a full one.
- Empty objects. MinIO refuses those too, and a racer whose reply was lost could not tell whether it had won.

So the node starts, probes again until there is room, and exits if the store fails. Until then it trusts the
probe that `init` or `restore` ran. That is wrong only for a store that is full and also unsafe.

## In detail, at commit dd5d5e05

### Which stores are safe

MinIO is the only real S3 server in Varve's CI, and its project is archived: its last release, of October 2025, gets no security fixes.

| Store | Safe? | Settings | Tested here |
| --- | --- | --- | --- |
| A directory on ext4, XFS, Btrfs, ZFS, F2FS, bcachefs, JFS, or an overlay without `volatile` | Yes, for nodes on that machine | The disk must honour flushes, and ZFS must not have `sync=disabled`. Varve can see neither. | ext4, and a faked power cut |
| The same, on ext2 or ext4 with no journal, or mounted with `nobarrier` or its like | Refused | With no journal, `e2fsck` after a power cut can destroy folders that were synced: add one with `tune2fs -j`, and mount it again. With `nobarrier` or `barrier=0`, a sync does not flush the disk: mount it with `barrier`. `VARVE_ACCEPT_NO_JOURNAL=yes` accepts either risk, as for a trial or to serve a store until it is backed up. `verify`, `restore --from`, `demo`, `bench` and a store in `/tmp` do not need it. Varve cannot see through NFS, nor ext4's faults without `/sys`. It sees through an overlay if anything else is mounted from the upper layer's file system, as a container's `/etc/hosts` usually is. Otherwise it refuses the overlay: use a volume. | ext4, Btrfs and overlays, on loop devices |
| A directory in `/tmp` or `/dev/shm` | Only for a trial | It is emptied when the machine starts. | |
| Any other directory in memory, such as under `/run` | Refused | `VARVE_ACCEPT_NO_JOURNAL=yes` accepts the risk. | tmpfs |
| A directory on NFS | Yes | Mount with `lookupcache=positive` or `lookupcache=none`, and without `nocto` or `softreval`, or Varve refuses it. Export with `sync`. | Only the check of the mount options |
| Amazon S3, general purpose bucket | Yes | See [S3](s3-addresses.md#s3). | No: written to its documentation, and tested against a mock of its errors |
| MinIO with one pool | Only with `MINIO_FS_OSYNC=on` | By default it does not sync directories, and a power cut can lose acknowledged objects. Set that for MinIO, and then `VARVE_S3_SYNCS=yes` for Varve. Varve checks each server, and refuses one without the setting. For that its key needs `admin:ServerInfo`, which shows all of MinIO's variables but those named like passwords or keys. `VARVE_ACCEPT_NO_JOURNAL=yes` skips the check. In a pool of several servers, losing the one that the leader uses can stop writes for two minutes. | One server, HTTP and HTTPS, and a virtual machine's power cut |
| MinIO with parity on half of its drives, its default for 2, 4, 6 or 8 | Refused | It can show an object that it has not kept. Lower the parity, as with `MINIO_STORAGE_CLASS_STANDARD=EC:1` for four drives, and set `MINIO_STORAGE_CLASS_OPTIMIZE=capacity`, or it raises that again while a drive is down. Two drives have none to spare: use three or more. | Four drives on one server |
| A bucket of MinIO's with versioning on | Refused | While drives are away it gives an object's old bytes, which loses acknowledged writes. Run `mc version suspend ALIAS/BUCKET`, or with Object Lock use another bucket. Commands that write exit with 1. A running cluster acknowledges no write until versioning is suspended, and then goes on. The key needs `s3:GetBucketVersioning`, since each trial asks the bucket. If versioning is on and answers name no version, as behind a proxy that drops `x-amz-version-id`, commands exit with 2, and so does a leader at its next trial. That holds for any server but Amazon's. | Three drives on one server |
| MinIO with several pools | Refused | Two racing creates can both win, which loses acknowledged writes. **Never add a pool** under a cluster: its leader exits at its next trial. | Two pools on one server |
| MinIO whose erasure sets lie on different servers, as in any pool of over 16 servers | Refused | A write syncs only the servers of its own set, so a power cut can lose acknowledged writes. Give every server drives in every set. | Six servers in two sets |
| Any other S3 server, or a proxy that hides the server's name | Only if it syncs | Check that, and then set `VARVE_S3_SYNCS=yes`. Varve treats it with the same care as MinIO. | MinIO behind a proxy |
| Ceph's gateway | Only if it syncs | Counts as any other S3 server. Use a bucket that has never had versioning. When full, it stops answering. | 16.2 in memory, with some of the cluster tests, outside CI |
| RustFS | Only if it syncs | It answers as MinIO does, so the key needs its admin API. But Varve cannot read its drives or its settings there. A bucket that 1.0.0 made does not sync small objects by default. | No |
| Cloudflare R2 | Not supported | It allows one write a second to a name, which slows the [latches](latches.md#latches), and so commits, several times over. | No |
| Google Cloud Storage, Azure Blob Storage | Not supported | Google's ignores create-if-absent as S3 spells it, and so fails the trial. Azure's does not speak S3. | No |
| A bucket with a rule that expires the store's objects | Refused | See [expiry rules](s3-addresses.md#expiry-rules). | MinIO |
| S3 Express directory bucket | Refused | It does not list keys in order. | |
| SeaweedFS | Refused | Before 4.49 it answers before it syncs, whatever its settings, and no later release has been tried with a power cut. `VARVE_S3_SYNCS` does not accept it. | A mock with its `Server` header |
| Garage, `rclone serve s3` | Refused | They ignore create-if-absent. | A mock that does the same |
| A FUSE mount, such as a mounted bucket or virtiofs | Refused | A rename there need not be exclusive between machines. Use `s3://`, or copy the store to a local disk. | A FUSE mount |
| SMB, 9p, CephFS, and any other file system | Refused | It may say that another machine's new file is missing. | Only the check of the type |
| A folder that a tool synchronises | No | It has both of those faults. Varve refuses one that Syncthing, Dropbox or Resilio has marked, and cannot tell any other. | Syncthing's mark |

To leave a store that is refused, stop the nodes and copy all its objects to a safe one. Then run `varve takeover --store-has-moved` on the copy, and never start a node on the old store again. `verify` and `restore --from`
only read, so they accept all of these but a directory bucket and a wrongly mounted NFS.

MinIO's drives that are away can hide a whole store, so `init`, `restore` and a first `backup` refuse until all are back.
On any S3 server but Amazon's, they also take turns at making a store. If an `init` or a `restore` is killed or loses the store in that moment, the next exits with 1 and names an object under `probes/` to remove. A `backup` just goes on.
On a MinIO with several drives, every key that writes needs `admin:StorageInfo`, which shows those drives and their sets. Without it, these commands and `serve`
exit with 1. So they do if a proxy does not pass `/minio/`, and an upgrade that is under way waits. A lone drive needs the permission only behind a proxy that drops the `x-minio-` headers.
Behind one that hides those, MinIO's name and `/minio/` too, Varve cannot check any of this.

### Replacing a drive of MinIO

What MinIO writes while a drive is away, full or read-only may have no redundancy, and is lost if another drive is replaced before it has healed. So while no drive is away, the leader keeps asking for the store's objects,
which makes MinIO heal them. It asks for the newest 10,000 as often as every 10 s, and for all of them in passes 5 minutes apart. Each `backup` ends by asking for every object of its store, which takes 50 ms for each beyond 50,000.

After you repair a drive, replace no other until the leader has logged `MinIO has been asked to heal` for a pass that began after the repair, and MinIO has finished. A pass takes 50 ms for each object beyond 10,000,
and one also begins 20 s after an election or a drive's return. If a look fails, the leader warns instead, names the object, and tries again.
MinIO takes a bare mount point for a new drive, unless that is read-only or on the root file system.

### The trial

`init`, `serve`, `backup` and `restore` first test the store that they will write to. The trial checks that
a second create of a name is refused, and that a name which was missing is seen as soon as it is taken. It runs 32 races of four creates each, eight races at a time. It then
lists its 34 small objects under `probes/`, deletes them, and checks that the listing has changed. Those of a killed process stay, and do no harm.

MinIO with two equal pools lets several creates win in over half of the races, so it passes less than once
in a million trials. A pool that takes few of the new objects, as when it is nearly full, is easier to miss.

The trial takes about ten round trips and 131 creates. Many nodes that start at once can slow a small S3
server, and so the log, for as long as it takes to answer them all: add nodes to such a cluster a few at a time.

A node starts without the trial if the store is full, since only a running node can make room. It tries
again every few seconds, and exits if the store then fails.

A leader repeats eight of the races every 30 s, and all 32 once the store is back after failing every request for 0.25 s or more. Throttling does not count. If two creates win, it
exits with 2, and so does each node that leads after it. But MinIO allows that for a moment when its drives come and go. So on any S3 server but Amazon's, a
node first makes up to three more trials of 128 races, 3 s apart, and goes on if one is clean. Writes that were acknowledged before that trial had no such
protection. A trial during which the bucket or the cluster's id goes missing, as while MinIO's drive is away, proves nothing: a
leader tries again later, and a starting node exits with 1.

### A store that changes under running nodes

A node reads the store's id for every create and delete. With any but a blob's, up to ten times a second, it looks for the last record that it applied. A leader also finds each record again after the next.
If one is gone, as after a rollback to a snapshot, it acknowledges nothing more. In a directory or on Amazon's S3 it exits with `CORRUPT`. Other servers also miss objects that they have,
so there it logs the name and waits. On any S3 server but Amazon's, it reads the id after the
create, which adds a round trip to each write: MinIO can put an object in the bare mount point if its drive goes away.

To accept a rollback, stop all nodes, put the snapshot back, and delete `confirmed` in each node's `--cache-dir`. If you put it back by copying its objects, also run `varve takeover --store-has-moved`.
