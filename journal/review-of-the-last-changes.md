# A model-made review of the last changes

A model that wrote none of this code read each change, and then tried it on real processes, at b32ed074 to cdc4f304. The machine was crowded, with a load of 120 to 175.
It found no loss and no wrong answer in these changes. It found one needless refusal, and the cause of the [filter's miss](bugs/filter-misses-a-neighbour-of-its-parser.md), which the audit had found.

## What was run

| Change | Trial | Result |
| --- | --- | --- |
| `PURGE` zeroes each `--log-dir` | Three seats under writes and repeated purges, five runs on MinIO and two on a directory. All nodes were killed together 119 times: 40 times in a zeroing that had reached a random eighth of its sectors, and otherwise just after one began, or around the one that a restart does. 87 disks came back as old copies, at most two at once. | All 114,218 acknowledged writes were there. On MinIO, 7,748 of them had been acknowledged while the store refused the log. |
| The same, with long tails | The store refused the log until a half had 60 MiB, with a purge waiting. Once with a kill of all nodes, and once without. | Nothing was lost. The next purge left the value in no `--log-dir`, and no write beside it took over 0.11 s. |
| `PURGE` erases timers and entries | Keys with random bytes, deleted or expired in nine ways, under indexes that were ready, new or dropped. Nodes were killed or paused. On a directory, in both modes of durability. | In four runs, all 324 keys were found in tables before, and in no object of the store, no cache and no `--log-dir` after. |
| Indexes and expiry beside it | Six such runs, with two clients purging | 71,079 indexed pages matched a scan at the same timestamp. Every key that was still to expire got their delete in the feed, after two purges and a failover. |
| `backup --follow` in a full store | Five backups, with `--keep 2` and with no `--keep`, and then a kill | It dropped just the oldest three, and none without `--keep`. Restores across what was left matched the cluster's digest and expiries. |
| Backups read several ranges of the feed | Seven backups each on a directory and MinIO, with uneven keys and keys such as `\0` and `\xff`. A node was killed as each later backup ran. | All 14 restores matched. |
| A copy with the same inode | `cp -a` and `cp -al`, before and after the first leader | All were refused, and `takeover --store-has-moved` ended that. |
| Honest restarts | 0.4.0 to this release and back, a bind mount, a symbolic link, a rename, `chown`, a new boot id, a remount, `e2fsck -D` with `resize2fs`, ext4 with no times of birth, and an overlay | All started, but for the case below. |
| Shorter doubts | 38 handovers with a follower paused, each just after all clocks leapt or the leader froze. Half had deputies. | None of 50,623 answers to ages was too young or too old, allowing the clocks' 5%. Another 2,413 were refused. |
| The log's threads go first | Three nodes on one core, with a kill of the leader: as root, without `CAP_SYS_NICE`, also with no `RLIMIT_NICE`, and under `nice` | No acknowledged write was lost, and none was refused. The priority rose only where allowed, and no flush or compaction inherited it. |
| The filter's fix | Filtered and indexed pages against a model, with values of 30 to 700 bytes | Before it, 114 rows were wrong in 77,012 pages. After it, none in 48,068. |

Before that fix, one run with an index also missed values of 384 bytes. That was not traced, and did not recur.

## What did not hold

**An honest restart is refused on some overlays.** If the layers are on different file systems and `xino=off`, a folder's inode number does not outlast the mount, so the store looks like a copy. Release 0.4.0 started there.
It is [open](bugs/open.md), since it is only a refusal, and the folder's inode is what tells a copy made of hard links.

By reading only: if the sync of a zeroing fails, the kernel may keep the zeros in memory alone. The next try would read those and succeed, while the failing disk still has the value.

## The tests that changed

This covers changes to existing tests from 8b51999d, where the [last review](changed-tests-for-the-new-features.md) ended, to 222dbb27. The verdicts come from reading. Changes that only add cases are not listed.

| Less strict | Verdict |
| --- | --- |
| `SeatDrive::Damage` skips damage that leaves a gap which other seats may not fill | **A milder fault amid the others.** The product now waits for an operator there, and none acts in that phase. `SpoilEveryDisk` makes such gaps on every disk in the last phase, so only their meeting with other faults is lost. That phase accepts a takeover whenever nobody leads, so it cannot see a needless wait. |
| The audit lets a date be refused within 0.25 s before a kill of all nodes, and a dated read wait around a stop of the store | **New allowances, only with `durability deputies`.** They excuse refusals, and no wrong answer. The first grows by any stall of the machine, up to 5 s. Other modes are judged as before, so the durable mode promises less about dates. |
| `test_a_leader_heals_what_a_drive_missed_so_that_another_can_go` | It no longer needs MinIO to heal retired latches, which was no promise of Varve's. The wait for Varve's healing, the failover and the read of every row are the same. |
| The audit of features gives `PURGE` 600 s, where it gave 60 | **A raised limit**, in a new audit that CI does not run. The manual sets none, and the checks of erasure are the same. |
| `FlightWindow` takes seven rounds to open, not five. `Budget` lifts its limit at 576 MiB, not 448. | Both follow the larger defaults for records and ingest. The assertions are the same. |

| As strict, or stricter | Why |
| --- | --- |
| The `terabytes` case has six nodes, not three, and seven times the reads | The test's assertions and time limit are the same, and its load is heavier. It has failed under TSan for want of CPU [before](ci.md), so that risk has grown. |
| The audit sets `VARVE_ACCEPT_NO_JOURNAL` with MinIO too | Without it, backups to a directory could be refused, and went unchecked. The nodes get it too, so the audit does not test the refusal of such disks. A failed backup is now recorded, but no check reads that. |
| The manifest's documented bytes end in `03000000` | Every byte is still compared. The three optional fields are new in format 4. |
| `CopyWasOvertaken` | A write no longer excuses itself, nor does an old failed copy. That closes the last review's complaint. |
| `Seat.SaysThatItIsDamagedAndGivesNothingBeyond` is replaced | The search now finds the gap, and `TailSearch.AnOldDiskDoesNotVouchForDamagedOnes` catches the same planted bug. The test of power cuts now also checks each entry's place. |
| `seats.pml` may spoil every disk once the store can show that | It allows more faults than before, and no search was removed. |
| Tests of later backups | Each runs by the feed and by a scan, or is made to scan as before. |
| The fake disk keeps folders' inodes through a power cut | So does a real one. It drops the same unsynced entries. |
| The hard-linked copy | It was expected to fail, and must now pass. |
| `test_keys_expire_in_a_clone_as_they_would_have_then` | It clones at each write's own timestamp, with the same assertions. |
| `test_under_load_while_leaders_die` | A date in the instant before the kill may now get one named refusal, as the guarantees allow. A new round demands a clone at a date that the leader has served, and every clone gets the old checks. |
| `test_a_crowd_of_large_reads_is_served_within_the_budget` | It writes the same rows in shorter pipelines, and now checks each reply. The crowd and the budget are the same. |
| The drain's transactions have a `GET` | That keeps them slow enough to outlast the drain. |
| The tests of threads' priorities | Flushes and compactions are compared with the serving threads, which is now the harder test. The log's threads may equal those in the cluster's test, so only the unit test shows that they rise. |
| `s3_test.cc` is split in three | Every line of its tests is kept. |
| The simulator draws indexes, previews and `2.0` | Seeds take new courses, so `failed-seeds.txt` again replays other faults than those that it records. |

## Not tried

The owners' filling (b9043c6d) was only read: it reorders and drops copies to a cache, and cannot change an answer. Nor were there real power cuts, NFS, XFS, a user other than root, or sanitizers.
Erased keys were not searched for on MinIO, though erased values were. No search covered unfinished uploads in `.tmp`.
