# A model-made review of clones, backups, revert, indexes and PURGE

A model that wrote none of these listed what the manual promises of them, read most of their code, and tried them on real processes. All of it ran on three cores of a crowded machine, with small data.
It found one wrong answer, in [`revert`](bugs/revert-revives-an-expired-value.md).

## Under faults

Three writers sent commits with tokens to 1,500 skewed keys: puts, deletes, counters, `KEEPTTL`, lifetimes from 50 ms, and values of up to 70 KB. Their own record of those was the oracle for each row's value, version and expiry.
Every few seconds a node was killed, paused or stepped down, or one of two `backup --follow` was killed. One of those had `--keep 1 --every 1s`. Indexes were dropped and made again throughout.

There were six runs of 50 to 70 s, three on a directory and three on MinIO, with both settings of `durability` and retentions from 2 s to 10 min.

| Promise | Checked | Wrong |
| --- | --- | --- |
| A clone has the rows of its instant, and `LATEST` has every acknowledged write | 80 clones, 20 of them of clones, each served after its source had moved on | 0 |
| A restore has the rows of its instant | 156, of plain backups, of a span's end, of single commits and of the pauses in failovers. Of 109 plain backups, 92 came from the feed. | 0 |
| An index changes no answer | 6,603 paged queries, in both directions and up to 20 s in the past | 0 |
| `verify` finds nothing | Each of those stores | 0 |

Where the retention was short, the copy was read at its `LATEST`, so keys that had expired by then were not compared.

A seventh run, on MinIO at cb7657e4, added five `PURGE`s. Its 8 clones, 25 restores and 224 queries were right too. With a retention of 2 s an earlier run had 32 of 33 `PURGE`s refused,
probably for the follower's cursor, which trails by as much. With 12 s none was.

## One at a time

| Tried | Seen |
| --- | --- |
| 60 restores and clones by date, across kills and a pause of the leader | None lacked an earlier write or had a later one. |
| `takeover --accept-loss` | A follower that had saved lost timestamps exits, and its store refuses the cluster. The manual now says so. With `--not-a-copy` it goes on in the new history, and names the gap. One that had not goes on from a new backup. A clone refuses `LATEST` while writes are only with the panel, and a lost timestamp afterwards. |
| A backup store that gave only errors for 15 s, and then some | No gap, and eight instants were exact. |
| A span with no saved date yet | `--list` prints a last date that is before its first. That is not mended. |
| A full backup store | The missing span is named, what is listed restores, and it catches up once there is room. It makes no room by itself. |
| 620 MiB of changes in one replay, and one commit of 47 MiB on a node with 128 MiB of buffers | Exact |
| Readers, and users with prefixes | Exact, or `NOPERM` |
| 24 clones that were paused for 50 s while the source compacted | 8 were exact, and 16 failed and left no file. |
| A clone inside its source's directory | It survives the source's sweeps. |
| Release 0.4.0 | A hold troubles neither its nodes nor its `verify`. After its `backup` has left an expiry out, the next one refuses the store. |
| `revert` of 1,900 keys with short lifetimes, under later writes and a kill of the leader, twice | Exact, after the fix |
| Six indexes against an unindexed twin, with 46 spellings of values, escaped and repeated names, and fields that straddle a slice of a large value | The same 18,748 rows |
| Three builds on 500,000 rows, each through three kills of the leader | The same as a scan |
| 33 `PURGE`s under writes, kills and pauses, and eight of a value that shares its blob | No dead value was left in a file of the store or of a disk cache. |
| `import --insert-only` of 150,000 rows beside a writer and two kills | The first row won, and no other write was lost. |
| 9,928 cancelled writes of `varve.aio`, and cancelled snapshots | None landed on a later one, and no pin stayed. |
| 68 forms of one CSV file, imported and exported | Six were refused. The others' cells came back as typed. |

## Changed tests

Backups from the feed changed four tests in `test_backup.py`, `test_backup_races.py` and `test_changes.py` to run by feed and by scan, and made a fifth scan. Each scan keeps all of its old assertions, so they are as strict as before.
Only the one in `test_changes.py` asserts which way was taken. Other tests of later backups now take the feed, so the scan meets fewer faults than it did.

## Not tried

Large data, Amazon's S3, failing drives, wrong clocks, a clone between two servers, and what `PURGE` leaves on MinIO or in memory.
