# An object that is found on MinIO is not written again

MinIO shows an object before it has synced, and a later create syncs only the servers of its own erasure set. That [lost acknowledged writes](bugs/probe-syncs-another-erasure-set.md).
The facts below are of MinIO's release of 2025-01-20.

| Option | Outcome |
| --- | --- |
| Write the same bytes again under the same name, and trust only that answer | Rejected: it can destroy an acknowledged object. |
| Send a harmless request for the same name, such as for a tag or a part | None syncs. Apart from the upgrade of an old format, only `RenameData` does, which replaces the object. |
| Choose a probe's name in the same set | The set is a hash of the name, keyed by the deployment's id, modulo the number of sets. Varve would depend on that private rule, and never learn if it changed. |
| Send many probes | They only make it likely that each set is hit. |
| Refuse a pool whose sets lie on different servers | Chosen. One check covers a resent create, a candidate's door and a root that is found. |

**The rewrite.** Each drive replaces its shard by itself, so a power cut can leave too few drives with either version. MinIO then accepts shards whose ETags agree.
That looked enough, and on four drives with `EC:1`, two of them put back to the first version, a plain object was still read.
With `MINIO_KMS_AUTO_ENCRYPTION=on`, the same steps gave `NoSuchKey`: equal bytes make different shards there. Each was run once.
By its source, shards do not mix either if MinIO has raised the parity between the two writes.
A candidate cannot tell which of the last records were acknowledged, so it would put those at risk in every election.

**What the refusal costs.** Some large pools cannot be used. Only MinIO's account of its drives shows the layout, so a MinIO with several drives needs a key with `admin:StorageInfo`.
Without the account a trial is inconclusive: no node starts, but a leader goes on, since a key can be refused for a moment.
