# A full store

## The problem

In 0.1.0 a full store left no leader. The log could take no heartbeat, so `GET`, `DEL` and `UNPIN` all
failed, and nothing could be freed, since every deletion follows a flush, a manifest and a root. On a
tmpfs of 64 MiB, a forgotten pin and a few seconds of writes were enough.

## Options

Compared on paper. Only the last was built.

1. **Ask the store for its free space**, and refuse writes early. `statvfs` sees no quota, and S3 has no
   such call.
2. **A reserve of a fixed size.** A flush can need 640 MiB, so no one size suits both 64 MiB and a terabyte.
3. **A reserve in proportion to the data, with ingest limited to fit.** A load into an empty store would
   start with flushes of 3 MiB, and need dozens to reach full size.
4. **A reserve that follows ingest and the data.** Flushes keep their size. The cost is writing the
   filler once, and keeping it: by calculation at most about 1.4 GiB.

The reserve is also the gauge. Between jobs the leader takes back whatever room there is, so what it holds
is what is free, on any store, with no capacity to configure.

## What went wrong on the way

| Guess | What happened | Now |
| --- | --- | --- |
| The reserve need only follow the checkpoint and the rows in ingest. | Large values fill the store through blobs that no checkpoint lists yet. After the flush the reserve wanted more than there was, and refused every delete. | Generations count the bytes that they point to. Deletes may also overdraw 1 MiB each time that the horizon has passed the last overdraft. |
| Deletes can always go on. | Under a pin they free nothing. With keys of 4 KiB they took the flush's room, and the leader was lost. | They have an allowance, which counts the log and the table, with the index's copy of the key. |
| The leader notices a full store by itself. | An upload of 2.5 MiB failed on a follower while every record fitted, so garbage under the usual 20% stayed. | Probes report failed uploads. |
| A full disk is a 507 from MinIO. | When it fills during an upload, it is a 400 `IncompleteBody`, or a 500. | Both count as full. |
| Deleting gives room at once. | A file keeps it until every node has closed it, and MinIO moves objects to a trash. The log's retries deleted the whole reserve at once. | One release each 100 ms, and jobs wait 5 s for their room. |
| Filler takes the clients' lane while commits wait for it. | The flag was cleared just before it was read, so all filler was paced. On MinIO, 256 MB of rows took 19 and 21 s, where 0.1.0 took 5.4 and 5.9. | Once a commit has waited, four pieces go at once, unpaced, until the reserve next shrinks: 6.2 s. |
| Rebuilding can go at the pace of background uploads. | It follows every job, so it set the time that a full store took to free itself: 31 s in the simulator, with 1 s for each piece. | Only its first piece is paced: 8 s. |
| A full store's log holds little but heartbeats. | A client that deleted absent keys took a block for each, and so a root every 2 s: 170 MiB a day. | From a quarter of the log's share, what changes no row waits for the heartbeat. |
| A compaction can always leave the log's share alone. | A store that 0.1.0 had filled to 90% held less than that share. With half its keys deleted it stayed full, and every step failed while 12 MiB of filler lay there. | Like a flush, a step that needs it may take three quarters of that share. |

A root's floor used to trail its own cut by a checkpoint, so a flush freed none of the log that it covered.
In a full store the root waits for the nodes instead.

## What is not solved

Roots were never deleted (L4), heartbeats take 16 KiB a second on a file system, and only a root lets them
go. So a full store leaks one block for each half of the log's share: every three minutes at 64 MiB, and
every 34 minutes from 512 MiB. A store that is not full leaks one for each checkpoint, 11 MiB a day by
default. Each step of compaction leaves one too: 13 MB of rows, overwritten without a pause in a store of
64 MiB, left 284 in 147 s. Those figures are now 256 times smaller: see `deleting-roots.md`.

MinIO's bucket quota rests on a background count. With a quota of 64 MiB it took 600 MiB in 15 s, and no
reserve covers that.

## In detail, at commit dd5d5e05

### A full store

A flush or a compaction must write before anything can be deleted. So the leader holds room for them, as
objects of random bytes under `reserve/`, and gives it up when the store refuses a create for lack of room.

| The reserve holds room for | Its size, for *D* bytes of tables and blobs |
| --- | --- |
| The log | *D*/8, from 4 to 64 MiB, and three manifests |
| Flushing ingest | The size of its rows. Commits wait while the reserve is smaller than that. |
| One step of compaction | *D*/16, up to 128 MiB, and the largest table of each run. With blobs, as much again, or half the largest blob. |
| Deletes | *D*/8, from 2 to 128 MiB |
| Records, on a file system that runs out of inodes | 256 objects of one byte: 64 at once, and the rest as the log nears 512 records. From then until it has them all, commits wait for one after every four records. The last 12, or 72 on MinIO, are kept for elections. |

That leaves about 42 MiB for data in a store of 64 MiB. The reserve shrinks to its peak of the last four
checkpoint intervals. It grows within [the budget](one-budget.md#the-budget) until a commit has to wait for it,
and then as fast as the store allows. To keep steps small, a table is at most *D*/32, and from 512 KiB to 32 MiB.

The store is *full* from when the reserve cannot be kept whole until it has been rebuilt, with room to spare for a flush and half the log's share. If a job failed or ran
meanwhile, the next step that is due must fit beside the reserve too. While it is full, `INFO` shows `varve_store:full`, and `varve status` fails with "the store is full".

| While it is full | |
| --- | --- |
| Reads, pins, settings, `export`, `backup`, failovers and restarts | Go on. A pin, a setting or a write that changes nothing may wait a quarter of the lease. |
| Writes of values | Get `FULL` |
| Deletes | Go on. They free room only once the horizon has passed them, and until then they take some. Those that would take compaction's room get `FULL`. |
| Compaction | Rewrites for any garbage at all, and empties the emptiest blobs first. Steps are sized by the room that there is, down to one blob or one table of each run. |
| Checkpoints | Come when they would free something, whatever the interval, or when the log has used half its share, or half the room that is left |

To free a full store, `UNPIN`, lower the retention, delete keys, or give it room. Writes resume by themselves.
A burst of writes can make a small store full for a few seconds, until a flush frees the log. The Python
client and `import` wait that out. A large value that does not fit gets `FULL` even while smaller writes
go on, and then too the leader rewrites for any garbage.

A step that does not fit is tried again smaller, after pauses that double up to 5 minutes. More garbage or more room ends the pause.

A leader that has run short takes only steps that fit in the reserve. If a blob is too large for those, it tries to
hold as much more room as the data takes, up to 512 MiB, and repacks the blob once that succeeds. A try that fails
fills the store for a moment, and the pauses between tries double up to 10 minutes.

A candidate that finds no room for its claim, door or start deletes filler, all that the newest checkpoint has condemned, and the log
before that checkpoint. A leader collects nothing in its first 2 s, so if none lasts longer, the store stays full. An object that cannot be deleted is logged and tried again, and holds up no other.

| Limit | What to do |
| --- | --- |
| One root in 256 is never deleted, and each takes a block. On a file system, a full store of 64 MiB loses up to 16 KiB of its reserve a day to them. Once the reserve is gone there is no leader. | Free a small store within a few months. |
| Each change of leader leaves three small objects for good, and two roots until the next milestone. In a full store they come from the reserve. One of 64 MiB had no leader after 1,281 changes, or after about 40 if it was out of inodes. | Free a full store before nodes restart that often. |
| A store that is not full loses 16 MiB a year to roots, at the default checkpoint interval. One of 64 MiB that overwrites keep filling loses about 2.5 MiB a day. | Allow for that in a small store. |
| Another program on the same disk can take the room that the reserve gives up. Once the garbage is gone too, there is no leader until there is room. | Give the store a disk or a quota of its own. |
| MinIO keeps deleted objects for 5 minutes unless its disk is 95% full. On a disk so small that the reserve is over 5% of it, room can come back that much later, and there may be no leader meanwhile. | Shorten MinIO's `delete_cleanup_interval`. |
| MinIO counts a bucket's usage in the background, so its quota can be passed by far more than the reserve. There is then no leader. | Limit MinIO by its disk. |
| A store that filled under 0.1.0 has no reserve. | If its garbage is not enough, give it room once: 8 MiB, twice the size of `log/`, and the step above. |
