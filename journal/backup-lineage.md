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
