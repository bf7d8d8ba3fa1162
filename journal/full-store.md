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
