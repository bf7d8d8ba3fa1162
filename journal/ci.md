# Scheduling CI

## The problem

`.ci/run` took 52 minutes on 32 cores. Its stages mostly ran in turn, and the 902 cluster tests ran four times
on 8 workers. One test tried a race up to 40 times, and still failed now and then.

## Where the time goes

These are CPU seconds, from a 32-core virtual machine that was shared with other builds and tests, at load
averages of 50 to 270. So they are somewhat high, and wall times say little.

| Stage | CPU seconds | | Stage | CPU seconds |
| --- | --- | --- | --- | --- |
| `build-release` | 830 | | `e2e-directory` | 880 |
| `build-check` | 1,580 | | `e2e-s3` | 1,760 |
| `build-asan` | 3,070 | | `e2e-asan` | 1,540 |
| `build-tsan` | 2,110 | | `e2e-tsan` | 2,060 |
| `build-fuzz` | 1,340 | | Both audits | 1,120 |
| `lint` | 2,480 | | `audit-checker` | 720 |
| `ctest-check` | 1,030 | | Both fault runs | 440 |
| `ctest-asan` | 1,270 | | `planted-bugs` | 790 |
| `ctest-tsan` | 2,510 | | `models` and `fuzz` | 450 |

That is 26,000 in all, or 13.5 minutes of 32 cores. A run of the cluster tests adds up to 2,800 s, of which
it computes for 750. With 20 workers it took 184 s. The longest chain is the first two builds, the audits,
the ASan build and its cluster tests, one of which waits for 4 minutes. A whole run from a fresh clone, with an
empty compiler cache, took 1,101 s. Five of its stages failed, each for one cause.

## What each change gains

| Change | Gain |
| --- | --- |
| clang-tidy 22 for 19 | 4 s a file instead of 15, or about 5,500 s in all |
| Precompiled headers of the libraries | 43 s instead of 59 for a sample of 12 files |
| One `make` for all stages, with the later builds at low priority | About 10,000 s of computing happens while tests wait |
| 16 workers for 8, two runs at once, tests dealt one by one, the longest files first | A run's 2,800 s are shared among twice as many, and it does not end on a long test |
| The seeds that once failed run four at a time, and the simulations start first | They took 485 s in a row under TSan |

The linter, not the builds, was the largest cost: as much as the three sanitizer builds together. Release 19
runs every check over the libraries' headers and then throws the findings away. Release 22 skips them. It has
every check that was on before, and 33 more, of which 10 go against the project's style. The few checks that
compare one declaration with others, such as that for confusable names, no longer see the libraries' declarations.

make does the scheduling, and the kernel's priorities share out the cores. ninja 1.11, ctest 3.25 and pytest
take no part in make's pool of jobs, so a single count of jobs would have needed a scheduler of our own.

## What was tried or weighed, and left

| Option | Result |
| --- | --- |
| CMake's own options for precompiled headers | ccache missed all 16 files in a second checkout, because an option holds the checkout's path. |
| Sharing the precompiled header itself through ccache, with its sources embedded | All 16 hit. But objects then depended on the first checkout's files, and could not be cached once it was gone. Each checkout now makes its own, and ccache hashes the list of headers. |
| A table of each planted bug's known catcher | Not built. The whole hunt takes 400 to 800 s of CPU and is off the longest chain, so the table could save 25 s at most, and would need upkeep. |
| Sharding the 3,000 seeds | Not needed: they take 76 s on four cores, and the check that every branch is reached needs them in one sweep. |
| One build for ASan and the fuzzers | Not built. It would save 1,340 s, and put the fuzzers' counters in every ASan test. |
| Compiling during the audits and fault runs | It would save about 2 minutes. They passed beside a load of 50 and more, but an audit may fail for a busy machine, so they keep their quiet window. |
| All four runs of the cluster tests at once | With two, and other work, the disk was busy 84% of the time, with 15,000 writes and 1,700 flushes a second. |

## Tests that depended on luck

**A read that trips over collection.** With that bug planted, the fault run must report a missing table. The test
paused a follower for 11 s and hoped for two things: that compaction had replaced the table by then, and that a
waiting scan beat the follower's next pickup. On a busy machine that happened in one run of five. Real
processes now honour pause points. The fault `park-and-wipe` parks the follower's pickups once its checkpoint
has cold rows, and scans until the table has gone. The test makes one run, of 9 to 14 s, and passed 10 of 10
under load. Its assertions are the same.

**A write with no verdict.** The test pauses the leader and expects `UNKNOWN` from a follower that never leads.
Under load it once got `NOLEADER`. Two guesses were wrong: a delay of up to 1.2 s before the write did not
reproduce it in 120 runs, and an unused window of writes did not cure it. A store that is 300 ms or more from
the leader reproduced it in 18 of 18. The pause then leaves a record unconfirmed, so the follower seals the epoch
after a lease, and knows that the write was not applied. That answer is right. The test now uses a lease of 30 s,
and passed 12 of 12 on the slow stores.

**A loader after an overdue backlog.** Under load the node refused 1,006,534 writes, where the test allows a million. The fault was the node's. At each look
while old input was left, it moved the end of its refusals past all that had arrived since, and a socket holds up to 32 MiB. It now marks that end once.

**A slow MinIO.** The set-up of `test_verify_does_not_visit_blobs_one_by_one` once got `UNKNOWN` for a write, with six stages running. The cause was not found.

**A store that runs out of inodes.** It once had no leader for good. The log had taken all 1,500 inodes in under a second. The reserve starts to hold inodes at the
512th record, but its task learned that only after a pause of up to 0.5 s, and after its paced uploads. Waking it only made the race narrower. Commits now wait for one of those inodes after every four records.

**The audits, on a busy machine.** Both failed beside a sweep on 16 cores. The one on a directory said that the machine was too busy to judge, and a
probe saw syncs of 0.6 and 1 s at that moment. The other's log was not read.

**The audit on MinIO.** On a quiet machine it broke `failover` with seed 59820. The leader lost the store in the middle of a record, and MinIO
[locked that name](bugs/stuck-request-holds-up-failover.md) for 30 s. The guarantees assume a MinIO that is set not to, and the audit's was not.
The 2 s that the docs advised would not have done, since the lock then lasts 2.3 s and the audit allows a failover 2. The docs and the audit now use 1 s. The audit's limits and faults are unchanged.

**A socket that libcurl had closed.** TSan reported `epoll_ctl` on a number that another thread had reused, in three runs of six. libcurl says to stop watching a socket only after it has closed it.
A callback on closing did not cure that, since sockets that are still connecting seem to bypass it. The poller now leaves such a socket in its set until it has an event, which shows that it is still open. Eight runs then had no report.

**Descriptors.** A node with 16 threads and a limit of 512 once held 328, where the test allows 320. Each serving thread had gained a thread for scans, whose descriptors were not counted before clients were let in.

**A planted bug that went uncaught.** Quick failovers changed the course of the scenario that had caught `earlier_panel_dismissed`. A second one now keeps the new panel from the candidate until it has claimed.

**A run beside other work.** At a load of up to 340, a run after 0.3.0 was stopped early. It had found [a slow return from a full store](bugs/full-long-after-room-is-back.md), and `ERR` in place of `TOOOLD` for a date.
The simulated cluster of 256 nodes ran out of its 900 s, where it needs 325 s of a core. Two crowds of large reads got `UNAVAILABLE` on MinIO, which was not traced.

**Seeds that pass by their schedule.** With `--failing-minio`, seeds 388 and 375 in turn missed the promised time to replace a cut-off leader on a slow store, since [latches](latches.md) had added six requests.
Two were then taken out: the look runs beside the start's reading of the id, and a proved end needs no listing. But the seeds' courses moved too, and 1 of the next 1,500 still failed (804).
So [that bug](bugs/failover-takes-thirty-requests.md) is open, and any change to the simulated code can bring it into the fixed seeds.

**Another planted bug that went uncaught.** One more listing in an election moved every schedule, and the scenario that had caught `runoff_not_awaited` passed with it. The hunt then ran out of time among the seeds.
A unit test of `Election` now catches it, whatever the schedule.

**A run at f6f406f2, beside other work,** at a load of up to 250. It found that, and [a hold that ended before a close was seen](bugs/hold-ends-before-the-close-is-seen.md). These were not cured:

| Failure | What is known |
| --- | --- |
| The audit on MinIO, seed 564660 | Two failovers took 3.5 and 5 s, and it said that the machine was too busy. In each, MinIO's threads stalled for over 0.8 s. |
| The cluster of 256 nodes took 40.7 million events | It takes 13 million since the schedule moved again. Why that run was three times as long was not traced. |
| Seed 30046205 passed its limit of CPU time under TSan | It takes 26 s of 140 since the schedule moved again. Not traced either. |
| The `terabytes` benchmark under TSan | A node gave its loader no answer for 6 s. Not traced. |

**A log that a test had shortened.** Once `verify` read `reached/`, `test_a_value_that_only_the_last_record_names_is_checked` failed whenever its leader had lived long enough to leave a note.
The test takes away the last records to mimic an earlier death, so it now takes the note too. Its assertions are the same.

**A lead that shrank while the test ran.** `test_only_the_operator_can_blame_the_backups_clock_for_a_lead` wanted a restored cluster to be 3,590 s ahead at its first write, and once saw 3,589.8.
The clock skips an hour at the restore, and does not count the time until its first leader, so that gave a restore and a start 10 s. The test now counts from before the backup, and wants 3,598 s.

## One verdict for each commit

After 0.4.0 a run took 24 to 32 minutes, and four of the last nine submissions had been refused. The figures below are from a machine at a load of 60 to 130,
so counts and CPU seconds say more than waits.

### Chance

| Source | Change |
| --- | --- |
| One random stream fed the whole simulator, so one more draw anywhere changed every later fault and request | `World::Stream` gives each thread, link and client, the faults and the store a stream by name. A group of tuning values takes one draw from the plan, however many it has. |
| The audits, fault runs, fuzzers and RapidCheck drew a seed in each run | They take `SEED`, which is 1. `make soak` draws fresh ones. |
| The fuzzers ran for 20 s, on whatever corpus an earlier run had left | They make a fixed number of runs from their own seed inputs, with addresses that are not random. Five were run twice, and ended with the same coverage and corpus. An input costs from 0.04 to 45 ms, so the counts differ. |
| conda-forge and npm gave their newest releases | `.ci/tools.txt` and a lock file pin them. |

The streams keep a seed's plan, faults and actions across most changes. They cannot keep its interleaving, which any change of timing moves.

The new draws passed all 3,608 fixed seeds, and failed three scenarios. With other seeds, 0.4.0 fails those too:

| Scenario | Failed on 0.4.0 | Cause | Now |
| --- | --- | --- | --- |
| `NarrowStore.CarriesWhatItCanAndKeepsTheLease` | 8 of 30 | From 0 to 6.8 MB of the first reserve was in place when the link narrowed. The first round then committed 700 to 1,810 rows, where it wants over 800. | It waits for that reserve, and has one more round. A link that is narrow from the first moment still carries as few as 700. |
| `DateSettling.IsAwaitedByANodeThatReadsTheEndOfAnOutage...` | 11 of 30 | The follower found the end of the log first, which the story ruled out. | The read is checked in 20 seeds, of which one must take the intended course. |
| The open bug of a lone clock that is a little slow | 6 of 30 | The bug did not show. | It must show in one of 20 seeds. |

### Time

One run of the 1,556 cluster tests added up to 7,270 s, of which it computed for 1,720. One test waits 433 s for a token to expire, so two waves of two runs took at least 866 s.

| Change | Gain |
| --- | --- |
| All four runs of the cluster tests at once | One wave, of about 560 s by estimate. The risk is the disk, which had ruled this out before. |
| The run on MinIO leaves out tests that bring their own store | 482 cases, and 2,980 of the 7,270 s |
| TSan leaves out the simulator, the scenarios and the other programs that have one thread | Most of the 2,510 CPU seconds of its C++ tests, and their build |
| `scripts/catchers.txt` names each planted bug's catcher | 12 CPU seconds for all 80 bugs. The search ran the scenarios in order for each, and they take 260. A bug with no entry, or a stale one, is still searched for. |
| The cluster of 256 nodes starts after the first build, on a core of its own | It had waited for the audits. |
| Whatever only computes runs under `SCHED_IDLE` | The kernel takes such a core for idle when a node wakes, which no niceness does. |

An audit on MinIO used 750 CPU seconds in 283 s, and a fault run 250 in 132 s, so they get seven and five cores. On four shared cores both kept every promise, and so did the audit on a directory.
But the one on MinIO never tested `starts-caught-up`, which needs a node to be asked within 1 s of its start. The quickest of 49 was asked after 1.06 s.

Fixed shares of the cores for the cluster tests and for the rest were weighed and left. The tests use a quarter of a core for each worker, in bursts, so either share would stand idle.

### The first real run

At 0bfd7546 the builds and the timed stages passed, in 15 minutes. The four runs of cluster tests then shared one disk, which was 91% busy, at a load of 500.
Over 200 threads were waiting in `start_renaming`: a file system renames between folders one at a time, and both stores do that for each object. MinIO took over 10 s to delete 1,100 objects, which failed three unit tests.
The cluster tests were stopped at a quarter of their way, so that run failed. Each such stage now has its own ext4, in memory (`.ci/on-own-disk`). The audits and fault runs keep the real disk.
The rig's locks on ports lay in `TMPDIR`, so at first the stages took each other's ports. They now have a fixed place.

The second run, at 2bb57ee3, failed in the test of power cuts. Its fake disk rebuilt each file as a copy, with a new inode, which no power cut does. Nodes now take that for a copied store.
The fake keeps the inode, and the test is unchanged.

The third, at b4fe8fec, failed in one test on MinIO: a crowd of large reads got `UNAVAILABLE` at a load of 250, as in two earlier runs at 340. It had passed in the run before. A starved MinIO is the likely cause, but that was not shown.
The cluster tests on MinIO now wait for the other three, which adds about 8 minutes by estimate. The test is unchanged.

### Why stores starved

The fourth run, at 3d1d9db4, failed in one test too: under TSan, `blob_server` gave a load of documents no answer in time. So moving MinIO had cured one case, and not the cause.

Linux's autogroups share the CPU between sessions first, and between a session's threads only then. The rig gave each node a session, so that a paused one would get no SIGHUP.
Every store, every test and all the linters lay in one more session, and together had the weight of a single node. `SCHED_IDLE` ranks threads only within their group, so it had not helped.

| CPU seconds that a spinning process got in 3 s: least and median | 40 "nodes" | 24 "stores" | 32 under `SCHED_IDLE` |
| --- | --- | --- | --- |
| Each node in a session of its own | 1.54, 2.75 | 0.22, 0.73 | 0.02, 0.05 |
| Each in a process group of its own | 0.83, 1.18 | 0.88, 1.43 | 0.03, 0.16 |

That this caused the two failures is inferred: neither was reproduced.

The fifth run, at 35d57a81, gave each node a process group in place of a session. It had other work beside it, a load of 318, and at times a host that took a third of the cores. Five of the first 430 tests under the sanitizers
failed, it seems for want of CPU, and so did one request of an audit. That does not show which way is better, but no sharing helps on a full machine: the three runs of cluster tests and the unit tests asked for about 33 cores.

So nodes have their sessions again, as the tests have always been run, and MinIO and `blob_server` now get one too. Only two runs of the cluster tests go at once, beside one of the unit tests. The audits and fault runs have cores of their own, and are unchanged.

The load of `terabytes` under TSan then failed once more, with its store as well served as its nodes. It keeps 64 batches of documents under way, and on a slow machine one of them can lose to the others for 30 s, which ended the whole load.
The loader now sends such a batch again for as long as others are getting through. The test is unchanged.

The sixth run, at 3543f30f, had the machine to itself but for a sweep at idle priority in its last four minutes. It passed, in 1,786 s and 33,900 CPU seconds, with a warm compiler cache.
The first wave of cluster tests ran at a load of about 110. One pass does not show that the verdict is steady.

### A port from a stored log

One test of an upgrade failed because its node found "another store" at its last leader's address. The releases' stores in `tests/data` name ports that the rig had given out when they were made,
and another test's node, on another copy of that store, had drawn the same one. Lower ports clashed with those that `varve bench` picks, so the rig's now lie two above the old ones.

### Tests that raced a clock

`Clock.gaining_at_most` stops a node's clock at a set time, which a quiet machine never reaches. It replaced the retries in five tests of late writes and of the drain. With sleeps of 1 to 14 s
put into their steps they still pass. With the stop moved beyond a hold, the two that have one fail.

The test of a stalled store on the status page was tried with it, and left as it was. The page itself waits on a timer, and a sleep that runs over only makes the lease older.

Two tests of TLS goodbyes still try again. The node judges the quiet before a close by the kernel's clock, which a test cannot stop, and rightly refuses if it was 0.1 s late to look.

### With indexes, clones and previews

| Commit | Outcome | Cause |
| --- | --- | --- |
| fefb5b02 | The ASan build failed, so no test ran | The simulated seats used code that their library did not link. Only that build noticed. |
| 9d011bb8 | 92 tests and the lint failed, in 1,589 s | Four causes, below |

| What failed | Cause |
| --- | --- |
| 87 tests under UBSan | The CSV export included RapidJSON without the importer's exemption for its stack. The linker kept the export's copy of each function, so every import of JSON Lines stopped. One header now includes it. |
| One test, in each of four runs | Backups from the feed [fetched one page at a time](followed-backups.md#several-pages-at-once). |
| The fault run with deputies on MinIO | [A doubt held the horizon](bugs/doubt-holds-the-horizon-at-a-handover.md). That bug was older, and needs three faults within a second. |
| The lint | One comment was too long. |

No test was changed for any of them. The first two would have shown in a minute, had the tests of the old feature been run beside those of the new.

At 61c955f8 everything passed but one test, in two of its three runs, and the whole took 1,545 s. The fake disk made its folders anew at a power cut, so they kept their inodes only if no other test took those first.
A real disk keeps them, and nodes [now compare that of the store's folder](bugs/copy-with-the-same-inode-forks.md). The fake disk keeps them too now, and the test is unchanged.

### A mark that MinIO could not heal

At dd5d5e05 one test of 12,800 failed. It replaced a drive, and waited 180 s for MinIO to log that its healing "is finished". With 40 copies on seven cores, 6 of 80 failed in that way, and all six logs were alike.

MinIO had healed everything but one [latch](latches.md), and had ended after five passes with "is incomplete, retried 4 times". `healFreshDisk` has three such last lines, and the test knew one.
In the one case whose drives were read, the latch was a mark that had been overwritten while the first drive was away. That drive kept the older version, and a look does not heal that. The leader never wrote it again, so it had retired it,
as it does with a mark whose write was sent twice, which is likelier on a busy machine. That its second copy landed after its delete is inferred. Once the second drive had gone, no version had enough parts.

So the product was right: no record will name that mark again, and the next epoch collects it. The test now waits for any of the three lines, and requires that whatever MinIO gave up is a latch.
The failover and the reads that follow show, as before, that no latch in use was lost. With such a latch planted, the old wait never ends and the new one does.

The first guesses were wrong: that a write reached the bare drive before its format did, or that a first pass tripped over a delete and a second then succeeded. The new wait covers the second too.

### Hunting the next one

The cluster tests were then run with 14 to 28 workers on seven cores, beside other work: two or three times as crowded as in CI.

| Run | Outcome |
| --- | --- |
| The tests of backups from the feed, clones, reverts, indexes, purges, previews and the feed, 8 times | All 416 passed |
| The tests of drives in turn, 6 times, and the mended one 120 times more | All passed |
| All but the longest few, on a directory | No failure by chance |
| All but the longest two, on MinIO | Three failed, below |

| What failed | Cause | Change |
| --- | --- | --- |
| A clone at the date of its leader's death was refused | That is [the documented cost](dates-in-doubt.md) of a write in doubt, so the test asked for more than is promised. | A date that a node has served must clone. The last date must clone, or get that one refusal. |
| `MGET` in a crowd of large reads lacked a row | The set-up sent 12 MB in two pipelines, read no reply, and killed the node. With the replies checked, 1 run of 56 had 321 writes time out, and none lacked an acknowledged row. That the missing row was such a write is inferred. | The set-up sends 200 writes at a time, and checks each reply. |
| `EXISTS` in that crowd got `UNAVAILABLE` | A starved MinIO, as in three earlier runs at loads of 250 and more | None. It is why the tests on MinIO run in the second, quieter wave. |

The schedule is unchanged. The first wave uses about 26 cores and the second 12, but moving the lint to the second would put it beside the tests on MinIO, which are the ones that suffer.

### A phase for what only computes

At 527a2706 two tests failed that had passed in every earlier run, both in the first wave of cluster tests, as had the one before. By the stages' own CPU times, that wave asked for 27 of the 32 cores on average,
and the second for 13. Half of the first was the lint, the simulations, the fuzzers and the models. They ran under `SCHED_IDLE`, but in the tests' own session, whose weight is that of one node.
They now wait until the tests on real clocks have ended. That the crowd set off these failures is inferred.

One was `Conformance.TrialPassesAndLeavesNothing` on MinIO, which found a probe after the trial had deleted them all. The trial allows for that: the second copy of a slow create can land after the delete.
It was not reproduced. The three tests of the contract that expect a deleted object to stay away now send each create once, and their assertions are unchanged.

### A limit from before reads ran ahead

The run at 527a2706 failed `test_unread_replies_do_not_pile_up`: the node held 8.05 MiB, where the test allowed 8. With 8 copies on four cores it did so in 12 of 210 trials, and never held more.
That is 1.9 MiB of the client's own requests, about 1.1 for the 1,024 reads in flight, and five replies of 1 MiB. Five reads can end together since [a pipeline's reads run ahead](read-memory.md), on up to 10 MiB with each value counted twice.
The test's limit was a day older than that design, and the test mostly looked before all of it had gathered.

The 8 MiB now leave out the client's requests, so the whole may be 1.9 MiB more. By the code, the rest can reach about 7.6. In return the test waits until a reply has come and the node holds more than those requests, where it could look before any reply was made.
Holding finished reads back from the reply was weighed and left: it would move the same bytes to another gauge.

### Races found by reading

Three model-made reviews read every test that uses a real clock, thread or socket, for a course of events in which a right product fails it. No assertion or bound changed.

| Test | The course | Change | Reproduced |
| --- | --- | --- | --- |
| The benchmark and the demo | Two runs pick the same free ports before either listens. By estimate, 1 to 3% of CI's runs. | Each has a loopback of its own. | No |
| Two benchmarks of a running cluster | A follower serves before `NODES` lists it. | They wait for the roster. | No |
| A frozen or dead owner | The lead moves by chance. | A long lease | No |
| A short copy that is told by its mark | The mark's write is sent twice, so the leader deletes it. [That gap is real](bugs/lost-tail-with-no-note.md). | A proxy holds the delete back. | With a delay |
| Three tests of the S3 client's connections | A pause of 0.2 to 1 s sets off second copies, or looks like a silent address. | Those timers are off in these tests. | Two of them, with pauses |
| Two tests of the trial | A second copy comes after the delete, or before the first. | The mock allows for the one, and the test sends no copies for the other. | No |

The test of a leader's hung disk was given a long lease too, and that was taken back: it would have missed a stall of the leader that ends by itself.

These suspects were left, for want of a fix that is as strict: a new node's share of bytes from its peers, a slow link that leaves 0.8 s to spare, tests of half-closed connections if the node stands still for 0.5 s,
a deputy that is silent for 0.3 s in a stall of the store, the forgotten pin in a full store, and a crowd of large reads on a starved MinIO.

### The runs since

| Commit | Outcome | Seconds |
| --- | --- | --- |
| dd5d5e05 | One test failed: the wait for MinIO's healing | 1,661 |
| 527a2706 | Two tests and the lint failed | 1,803 |
| 72a658e3 | Passed, with the fourth phase. The load under the cluster tests was about 35, where it had been 130. | 1,922 |
| ba655f71 | Passed, with 12,942 tests | 1,963 |
