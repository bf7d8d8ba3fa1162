# Whose backups a store takes, and what a missing object means

## The problem

Release 0.1.0 refused a cluster only if it had a row older than the last backup which that backup lacked. A new
cluster has no such row, so its backups were taken, and seven of them pushed out every real one. The same
held for a cluster restored from an older backup, for the second of two restored clusters, and for the old
cluster after a restore.

Separately, the search for the newest root stopped at the first missing number. Without `roots/1`, a backup
store looked empty and its tables were swept.

## Lineage

The rule is that a store's backups form one line: each is of a cluster whose past includes the one before.

| Where to record | Option | Verdict |
| --- | --- | --- |
| A backup's cluster | An object beside `backup` | It cannot change when a restored cluster takes over, is not atomic with the root, and can be lost |
| | A field of the manifest | 0.1.0 would copy it forward unchanged over a stranger's backup |
| | The id of the backup's pin | Chosen. It was unused, commits with the backup, and is plainly absent from each backup that 0.1.0 makes. |
| A cluster's origin | `restore` writes to the backup store | A restore must work from a store that it can only read |
| | The cluster's id, derived from the backup's | Needs no object, but cannot tell "from another store" from "unknown" |
| | An `origin` object, shown in `INFO` | Chosen. If it is lost, the rows decide. |
| Neither | Rows alone | Refuses a restored cluster that rewrote its rows before its first backup |

Where a record is lacking, the evidence is a shared key and version, since a version is a commit's microsecond.
The cluster is read at the last backup's timestamp, or at its horizon if that is later: a row that is shared at any
later time is shared then.

| Wrong guess | What showed it |
| --- | --- |
| Any shared row will do | Two clusters restored from one backup share nearly all. Once the newest backup names a different cluster, the row must be among the last that the backups gained. |
| Only the newest backup needs proof | If 0.1.0 has already taken a stranger, the stranger proves the newest backup, and goes on to push out the real ones |
| Neighbouring backups must share a row | A few counters, all rewritten daily, share none. It is enough that no key was lost. |

There is no option to force a backup. An empty store costs one full copy and risks nothing.

## Lost roots

A gap also hid the floor from a running node. In the scenario of a paused candidate, with the old roots removed,
the candidate fenced a collected slot, led beside the real leader, and served a state without an acknowledged write.

| Option | Verdict |
| --- | --- |
| List the roots at each search | A cluster writes over a million a year, and a directory store reads every name. That would be on the path of each failover. |
| Get a few numbers past the gap | Misses a wide gap, which is what expiry by age makes |
| List only if the root's manifest is gone | Chosen. Collection deletes a manifest before the log after its cut, so a root whose manifest stands is safe to replay from. It costs one get at a start and at a fence. |

A node or a restore goes on from the newest root, because the lost one held nothing, cannot be made again, and
would otherwise stop the cluster for good. `backup` refuses: a store that loses objects may have lost a blob that the new
backup would share unread, so it checks every name.

## The other places where something may be absent

| Place | Finding |
| --- | --- |
| A backup store with no root | Was "empty". Now an error if it has anything that only a finished backup leaves. |
| A backup's blobs | Never read by the next backup, which succeeded without them. Now listed. |
| A lost `cluster` or `backup` | Was refused, but as "not empty" or "no finished backup". Now named. |
| `export`, `import` and `backup`, when a new cluster takes the node's address | The new cluster has no rows at the pinned timestamp, so an export of 100,000 rows ended at 30,000 with exit code 0. The tools now keep to one cluster id. |
| Looking past a missing record | Four stray files in `log/` used up the witnesses. They are now skipped. |
| Sweeps, and collection of the log | They delete only what a listing shows, so a short one deletes less |
| S3 | Only `NoSuchKey` means missing, and a broken listing is an error |
| An empty mount point | `serve`, `verify` and `restore --from` fail. For `init --if-needed`, `up` and `backup --to`, nothing tells it from a new store. |
| The last log records, with nothing after them | Cannot be told from never written, as the guarantees say |

## The rules of a backup store, in full

A store's first backup resumes: if it is killed or fails, run it again. The new run backs up as of its own timestamp. It compares
the keys that were saved, fetches those that have changed, and copies the rest. What another cluster saved is deleted instead.

A backup counts once its last root is written. One that fails or is killed leaves the earlier ones as they
were (but for a lower `--keep` in a full store), and its pin expires within a minute. One that fails deletes what it wrote and had not saved. What a killed one left is deleted
by the next that finishes, or that runs out of room, which then starts again. In a directory, its half-written files may stay until a
backup fails for want of room, a minute or more later. If two run at once, the second to
finish or save fails. So does one whose store is emptied or replaced under it, and it deletes nothing there.
A root that it leaves there is passed over. While MinIO hides objects because drives are away, `backup` and `restore` fail with `UNAVAILABLE`.
While a drive is away or failing, MinIO could also hide a second backup, which might replace this one. So `backup` saves all that it should, says `is saved, but may not count`, and exits with 1.
It does count if no other was running.

On any S3 server but Amazon's, an empty object under `deltas/` vouches that a backup is the newest. There is none after a backup that stopped as it committed, that warned that `nothing vouches` for it, or that 0.3.0 or an earlier release made or began.
Then only MinIO's list of drives can show that no later backup is hidden. So while a drive is away, or if the key lacks `admin:StorageInfo`, `backup` makes none, `restore` needs a timestamp
for `--at`, and `--list` prints those that it sees and exits with 1.

Garbage that cannot be deleted gets a warning, and the next backup tries again. But a backup that cannot delete an earlier one's manifest
exits with 1, though it may have been saved.

### Room

A backup store needs room for its backups, one backup's changes, and a step of compaction. It holds the step's room as filler under `reserve/`:
about a tenth of a store of 100 MB, and a few hundred MB in a large one. With less than twice the room that it uses, a backup may run out. It then
checks the store as `verify` does, copies its changes again, and compacts a step at a time.

If the changes still do not fit, the backup fails with `FULL`. Give the store more room, or give `--keep` a lower number than the store has backups.
In a full store, that drops the backups beyond the newest `--keep` first, and they stay dropped even if the new one fails.
MinIO frees their room only when it empties its trash, by default every 5 minutes. So there that backup keeps trying, until it has gained nothing for 7 minutes.
That takes a step's room, which is not held in a store that 0.3.0 or an earlier release filled, or in one where a single object is over 2 MiB and a sixteenth of the data.

### Which cluster a store takes

Each backup pushes an old one out, so a store takes only the cluster that made its newest backup, or, if you say so, one
restored from that backup. Any other is refused with exit code 2 and the cause, and the store is not changed.
The remedy is always to back that cluster up to an empty store.

| The cluster | |
| --- | --- |
| Made the newest backup | Taken |
| Was restored from the newest backup, or from the changes after it | Refused, until one backup is given `--take-over` with the cluster's id. From then on the store is that cluster's. The old cluster's changes can be restored up to the time of the restore, and no later. |
| Made earlier backups, and a restored cluster has since taken over | Refused |
| Was restored from an older backup, or from one that another cluster has since followed | Refused |
| Was restored from a different backup store, or made by `init` | Refused |
| Was restored by release 0.1.0, and the newest backup names another cluster | Refused |

So a cluster that you restore for a drill or for staging needs its own backup store. It cannot take this one by running the same job.

Release 0.1.0 did not record a backup's cluster. If it made the newest backup, one more scan of the keys decides,
and the backup that follows makes the record. The cluster must have, now or in its retained history, a key and
version that the newest backup has and that no earlier one could have given it. Nothing in it may contradict that
backup, and a restored cluster needs `--take-over` as well. These are the limits of such evidence:

| Case | Result |
| --- | --- |
| The right cluster has since replaced every row that its last backup added, and that is past its horizon | Refused |
| Two of the store's backups in a row share no row, and keys were lost between them, as when 0.1.0 took a new cluster | Refused, unless the cluster's history reaches the earlier one. Use `restore --at` to get that back. |
| No backup in the store has any row, or names its cluster | Any cluster is taken |

A copy of a cluster's store has the same id. So each backup records who led at its timestamp, and a cluster that had another
leader then is refused: a copy from before the newest backup, or a store that was rolled back past it. The same goes for the last followed change, unless you give `--not-a-copy`. A copy from after
it, which leads only once you have said that the store has moved, is taken, and then the original is refused. A cluster remembers its last 32 leaders. After more
than that since the newest backup, it cannot tell, and is refused until one backup is given `--not-a-copy`.
If the newest backup recorded no leader, as none of 0.1.0's did, the cluster's rows must show that it made it, or it needs that flag once.
Once that backup is below the horizon, they show it only if the backup's newest row is still there, unchanged.

### A backup store that has lost an object

`backup` first checks that the store has every root, table and blob. If one is missing or of the wrong size, it names that object,
changes nothing and exits with 1. Put the object back, or back up to an empty store. `restore` needs only the
newest root and what that backup uses. A bucket with an expiry rule is refused: the oldest tables
are part of the newest backup.

A backup that cannot read a table or a value fails in the same way, and pushes out no older one. It reads only those that it
merges or moves, so run `verify` on the backup store to find damage in the rest.

No new backup store is made where a volume is missing.

### What `verify` checks

| It checks | For |
| --- | --- |
| The identity, the origin, and every root that is kept | Checksums and gaps |
| Every claim, and each start that leads to the newest | Checksums and gaps |
| On S3 servers other than Amazon's, the anchors, and the latches that the next leader needs | Checksums, and missing latches |
| The log, from the newest root's replay point | Checksums, and missing records that a later record or a root confirms |
| The newest root's manifest, and the newest that the log commits | Checksums, order, and the count of each blob's live bytes |
| Their tables | Every block, and the number of rows |
| Blobs | The header, the size, and every value that a table or the log points to |
| A backup store's followed changes | Checksums, and missing ones that a later one shows |

If the newest root or its manifest is bad, what it names cannot be checked. Without latches, the loss of the log's last
second of records, with nothing after them, looks like the end of the log.
