# An audit of the new features

This audit is model-made. Its author read the requirements, the manual, `--help` and the existing audit, and none of the source.

## The problem

The audit had no check of filters, indexes, `INCRBY` in commits, `clone`, `backup --follow`, `restore --at`, `revert`, `PURGE` or users. Its feed had no keys that expire.

| Option | Verdict |
| --- | --- |
| Add these clients to the existing recording | No. It judges time limits on seven cores, and more load would change what CI's three runs test. |
| Compare each indexed page with a scan at the same timestamp | No. Tried while hunting the bug below: over 400,000 pairs agreed, since both sides share the parser that was wrong. |
| A recording of its own, judged by a model that shares nothing with the program | Chosen: `tests/audit/run --features`. It reuses the cluster, the faults and the record. |

Each write is a commit with a token and a deadline, and is sent until its fate is known. So the requests alone give every version, sum and expiry. Only `revert`'s writes are taken from the feed, and each is then judged.
`PURGE` is judged by looking for random bytes in the files of the store, the caches and the log directories, once before it and once after. [The list of promises](../tests/audit/promises.md#features) has the 15 checks.
`test_features.py` spoils a small made-up record in each of 52 ways, and expects the right check to notice. That showed one check judging a clone where it meant a restore.

## What it found

**A filtered `RANGE` could leave out a row that matched.** The third run missed one row in 62,917 pages. The page used an index, just after a pickup, so the first 15 minutes went to indexes and races, and found nothing.
A second run missed a row with no index, at two nodes. Both values had exactly 352 bytes. One node and one client then showed it in seconds: 10 of 2,768 pages were wrong when all values had that size.
[The bug's entry](bugs/filter-misses-a-neighbour-of-its-parser.md) has the cause, which cdc4f304 fixed. The workload now draws many of its sizes from the multiples of 32.

**`PURGE` could leave a value in a killed node's unfinished upload** for longer than the manual's minute. One was there 114 s and six purges later, while nodes kept restarting. Sweeps now go by the file's age.
The manual no longer says that a later `PURGE` removes such a file. The check had allowed any of them after each purge and none at the end, and now allows one of under 70 s at both.

No other check of answers failed in any run.

## Runs of `--features`

All but the last had five nodes. They shared seven cores or four with other runs, on a machine whose load was 50 to 260.

| Seed | Program | Store | Requests | Outcome |
| --- | --- | --- | --- | --- |
| 5101 | dd5d5e05 | Directory | 83,960 | Kept, once the check was corrected: it had not expected `NOPERM` for `UNPIN` of another's pin. |
| 5102 | dd5d5e05 | MinIO, `durability deputies` | 149,056 | Kept |
| 5103 | dd5d5e05 | Directory | 140,048 | **One page lacked a row** |
| 5104 | dd5d5e05 | MinIO, deputies | 95,447 | Kept |
| 5105, 5106 | dd5d5e05 | Directory | 81,702 and 88,211 | Kept |
| 5107 | b32ed074 | MinIO without its syncs, `durability deputies` | 250,964 | **Two pages lacked a row.** The recorder also gave up on a `PURGE` after two waits of 60 s. |
| 5108 | Before cdc4f304 | MinIO, `durability deputies` | 147,063 | **One page lacked a row,** again of 352 bytes |
| 5109 | cdc4f304 | Directory | 151,598 | **A purged value stayed in `.tmp/`** |
| 5110 | cdc4f304 | MinIO | 107,774 | Kept |
| 5111 | cdc4f304 | MinIO without its syncs, `durability deputies` | 79,089 | Kept |
| 5109 | 7888bb2c | Directory | 51,400 | Kept, but no kill left a purged value in `.tmp/`, so it does not test that fix. |
| 5112 | 7888bb2c | MinIO without its syncs, deputies, seven nodes with `--fan-out 2` | 87,997 | Kept |

MinIO's syncs were turned off by hand for some runs, so that they would neither wait for the machine's other writers nor slow them. No run cuts power.

In the first runs the pin of a killed `revert` held the horizon for its minute, so few purges ran. The tools now have users of their own, whose pins the recorder ends.

In 5107 the cores were so crowded that a node took 16 s to start. The same `PURGE` took 1.7 s once the load had ended, and 3 to 9 s on another cluster with clones and a paused leader.
The manual sets it no time limit, so the recorder now waits ten minutes. That starvation was the cause is inferred.

## Why the audit with `durability deputies` is unsteady

| Seed | Program | MinIO's syncs | Requests | Failed |
| --- | --- | --- | --- | --- |
| 90411 | dd5d5e05 | On | 640,727 | `failover` (5.8 s), `held-through-failover`, `errors-have-causes` |
| 90412 | dd5d5e05 | On | 636,110 | `unreachable-leader-replaced` (16 s), `answers-in-time`, `errors-have-causes` |
| 90413 | b32ed074 | Off, as an experiment | 609,552 | `failover` (4.0 s), `held-through-failover`, `errors-have-causes`. `starts-caught-up` was not tested. |

Each failure was a late answer or a refusal, and none was a wrong answer or a loss. Each report said that the machine was too busy. These runs show two causes. Whether the two earlier failures had the same ones is not known.

- **MinIO syncs the whole machine.** With `MINIO_FS_OSYNC=on` it calls `sync(2)` for each object (`RenameData` in `cmd/xl-storage.go`), so any process that writes a file can hold its writes up.
  Its threads were seen in `sync_bdevs` for 8.6 s while 90412's `STEPDOWN` went unanswered, and for 49 s in 5108. They were not sampled in 90411, where uploads stalled at both failures.
  The audit's probe syncs one byte of one file, and saw 0.06 s there. So it reports `BROKEN` where the store was to blame. This holds for every audit on MinIO, and not only this mode.
- **Candidates cut each other short** once an election takes longer than the lease. In 90413 three claimed in turn, a second apart. In 90412 seven did, and three of those claims were by the old leader, which reached only two of its six peers
  and yet logged that most nodes agreed. The known issues have this.

Two runs of `make soak` at dd5d5e05 each broke `errors-have-causes` for a third reason: seed 103493691 in this mode, and 940569840 on MinIO with no deputies. Only the first record was read closely.
In a cold start, the lone node's clock was an hour slow, so the cluster's stayed behind by the 2.6 s in which no node had led. A read of a recent date waits until the cluster's clock is about 1 s past it.
One ran out of its 3.5 s and got `LAGGING`, where its neighbours got `ERR`. The manual lets a date be refused while a clock is wrong, so the checker is the stricter here. It takes a node that is slow to start: this one took 2.2 s.

Nothing was changed in that audit. It needs a machine on which nothing else writes.

## After the last fix

Five audits ran at once on 89a5232b, beside a sweep and the end of CI. That was too many: four MinIOs each synced the whole machine.

| Seed | Audit | Outcome |
| --- | --- | --- |
| 929415214 | The features, on a directory | Kept |
| 937411016 | The features, with deputies | Kept |
| 870928186 | The features, on MinIO | Three checks broke, by the recorder's fault |
| 271751919 | The features, with `durability deputies` | Stopped by hand, after the recorder had failed |
| 181158795 | The rest, with `durability deputies` | Three answers of `STEPDOWN` and `CHECKPOINT` took 10 to 14 s, and the machine was too busy to judge the errors. Nothing was wrong or lost. |

In 870928186 a commit got `CONFLICT`, and the recorder sent it once more, as it does with one in twenty. Another client had made the missing key by then, so that copy rightly committed, and every node was killed before its reply.
The checker knew only of the refusal. With that one reply filled in from the feed, the whole record passes. The recorder now settles such a copy.

In 271751919 a user's forbidden commit met a kill. The recorder then waited for `LATE`, which never comes before `NOPERM`. Its partner was left holding a pin, and so no `PURGE` could end. `NOPERM` is now final. No check changed.

Three then ran on 559aec83, whose program is the same. They had new seeds, an otherwise idle machine, and each a disk of its own in memory. Each kept every promise.

| Seed | Audit | Requests |
| --- | --- | --- |
| 217475905 | The features, on MinIO | 61,350 |
| 712949194 | The features, with `durability deputies` | 94,625 |
| 396002606 | The rest, with `durability deputies` | 659,516 |

That is the only pass of the last audit in six tries on these commits. The other five had a crowded machine and a real disk.

## The two allowances for dates

| The checker allows | The manual of dd5d5e05 said | Verdict |
| --- | --- | --- |
| `LAGGING` for a date from 2 s before a stop of the store, until the node has applied a batch from after it | "Dates and ages rest on the store's clock, so in a stall they wait as they do with `durability store`" | Justified |
| `ERR` for a date in the 0.25 s before every node was killed | "Nothing dates writes that came back from the seats' disks, so dates and ages that fall among them, or in that outage, can get `ERR`" | Justified, and stricter than the manual, which allows it for all that came since the store stalled. So a slow MinIO just before the kill can fail a sound program. |

Both allow only a refusal. `dates-are-right` still judges each date that is answered.

## Not audited

Wrong clocks and floods together with these features, `takeover`, an old or damaged `--log-dir`, a killed `clone`, a full backup store, cursors in a restored cluster, and changes of the users file.
