# A review of the later arguments that no fix can exist

This is a model-made review, by a model that wrote none of them. It covers the known issues under "Lost data" and "Wrong answers", but for [four that were reviewed before](review-of-four-proofs.md).
It comes from reading. No cure below was built or run.

Most of the arguments are sound for the two runs that they compare, and cover less than the issue that cites them. What they leave out is open by choice or for cost.

## Lost data

### [MinIO purges what it has not healed](bugs/minio-purges-unhealed-objects.md)

Sound only for an outage that MinIO does not report. For a reported one, its own table has a fix: acknowledge nothing while there is no redundancy. That lost for its cost. It also leaves out:

- A backup looks at only the newest 10,000 objects. If more were written during the outage or since, the next backup does not heal the rest. It could go on through all, as a leader does.

### [A lost tail with no note](bugs/lost-tail-with-no-note.md), and [a spared record](bugs/short-rollback-goes-unseen.md)

The first is sound if the whole store is put back. The issue is wider: the records alone go. Any other object that says how far the log reached would turn that wrong answer into a refusal. It need not cost a sync in each commit, since one that trails, as the note does, would catch all but the last moments.

The second is sound for a record that goes between its look and its acknowledgement. It does not cover writes that are acknowledged well after the gap appeared. A steady walk through the log since the cut would bound their number.

### [A hidden store](bugs/hidden-store-taken-for-empty.md), and [an upgrade with no sign](bugs/upgrade-trusts-a-late-report.md)

Sound if a proxy hides that the server is MinIO, or if two outages are too short to be reported. **Not sound for a proxy that hides only the drives and the quorums,** since no report differs from a clean one.
`ReportDrivesOf` turns a lasting refusal into no drives, none of them away. Making or upgrading a store could refuse a server that calls itself MinIO and lists no drives. A lone drive would then need the permission too.

### [Unsafe stores](bugs/unsafe-stores-accepted.md#what-no-node-can-tell), and [a rule that is already due](bugs/bucket-expires-live-objects.md)

Both are sound. The first rightly calls the key that may not ask MinIO a choice.

### [A copy of the store](bugs/copy-of-store-joins-cluster.md)

Sound for an image at the same path, on a machine of the same name. It leaves out:

- An image elsewhere. It passes because a shared mount also keeps the inode. But a local file system under another machine's name is no shared mount, so it could need `--store-has-moved`, as any other move after a crash does.
- A stopped copy. The node can see that it is in another place. If a move had to be recorded in the original first, which then refused to start, only one of the two could lead. That would cost every move a command.

### [A repeated write](bugs/repeated-write-lowers-a-mark.md)

Sound, but it has the proxy repeat a write of *every* object that has changed. The bug needs only one, since a candidate reads only the next slot's mark. The epoch's other marks would often show a later slot. Reading them would narrow the bug, and not close it.

### [Two backups at once](bugs/two-backups-replace-a-root.md)

It claims no proof. It leaves out:

- The sweep, and the bid for a new store, trust one report of the drives. That misses an outage's first 2 s and all read errors, [as it did in an upgrade](bugs/upgrade-trusts-a-late-report.md). `DriveWatch` would close both, for 2.3 s a backup. **This is the cheapest cure here,** and what it prevents is a destroyed backup store. It has since been built.
- A backup that has seen a drive away could say that it may not count.

### Clients and flags

[A lost `MULTI`](bugs/ioredis-loses-multi.md), [a quick timeout](bugs/quick-timeout-write-lands-on-newer.md) and [a backup's slow clock](bugs/slow-clock-at-backup.md) are sound. [A cut in a pause](bugs/pause-hides-a-longer-cut.md) is sound for a busy connection, and names the evidence that it leaves unused on an idle one.
[`--not-a-copy`](bugs/copy-of-store-taken-by-backup-store.md) has no such argument. Keeping more than 32 leaders would make it rarer.

## Wrong answers

### [A write under way](exact-dates.md#a-write-under-way-cannot-be-exact-for-free)

Sound for a leader's last batch before a crash. **The issue and its test need no crash.** A leader that lives knows when it confirmed each batch, and logs that if it took over 0.5 s. So that figure is a choice about the calendar's size.
Dates at which a write was under way could also be refused, at the price of most dates on a busy cluster.

### [A store whose clock stops with its leader's](bugs/two-clock-faults-in-a-second.md#what-no-server-can-tell)

Sound. The same issue says that a lone node's error of under 2 s cannot be seen on S3, for which there is no argument or test. The edges of the store's seconds show a lasting error to within a round trip, unless the store's rounding is unknown.

### [A far deadline](bugs/frozen-leader-outlives-deadline.md)

Sound for a request that carries only its deadline. If it also carried the timestamp that the deadline was counted from, the node could refuse just those from before the store's clock gained, however late they come. Varve's own clients could send that.

### [Every clock stopped](bugs/every-clock-stopped.md)

Sound, for a suspended panel and for a clock that is wrongly trusted. It does not cover a takeover by the tool of 0.3.0, in which the clocks run. The node that follows such a takeover could wait out the 30 s itself.

### [An empty backup that 0.1.0 restored](bugs/old-restore-already-served.md)

Sound, in that any fix must refuse some real history. Answering is then a choice, and the opposite of the one made for a store with rows.

### [`import` of words](bugs/import-stores-words-as-keys.md), and [of an empty file](bugs/export-cut-between-rows.md)

Sound in that the bytes cannot tell. But `import` need not tell, since it can stop and ask, as it does for other lines in doubt. It could do so for a key that is its column's name in another case, and for an empty file as for an empty pipe. Free text among keys like it has no such cure.
