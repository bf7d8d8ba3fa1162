# What is open, in full

[The manual](../../docs/known-issues.md) groups these, and leaves out the smallest. Here each has its own row, and each bug names its test.
A C++ test whose name has `OpenBug` passes only while the bug's assertion fails. A Python one is marked `xfail`.

## Bugs

### A wrong answer

| What you would see | What to do | The test that is expected to fail |
| --- | --- | --- |
| With `durability deputies`, [a date just before a crash of every node](wrong-dates-before-a-crash-of-all-seats.md) lacks a write, or shows one too early | Read at a timestamp. | None: two seeds show it |

### The cluster stops

| What you would see | What to do | The test that is expected to fail |
| --- | --- | --- |
| No writes or fresh reads for 80 to 115 s after a clean stop of the MinIO server that the leader uses, in a pool of several. MinIO keeps that server's locks until they expire. | Point the nodes at another server before you stop one. | `HalfWrittenRecord.OpenBugHoldsUpAFailoverIfItsMarkIsLocked` |
| No writes for up to two minutes if a server of a MinIO pool dies while it holds the lock on an object of the log | Wait for the lock to expire. | `HalfWrittenRecord.OpenBugHoldsUpAFailoverIfItsMarkIsLocked` |
| A sound leader is replaced again and again, and fresh reads fail, if 5% or more of the requests to a directory store take seconds, as may happen on NFS | Raise `lease`. | `FlakyStore.OpenBugDeposesALeaderForOneSlowRequestThatGetsNoCopy` |
| No leader if the store has no garbage to free, and no room for even a few small objects. That happens under a MinIO quota that is far exceeded, or after ten or more failovers on a disk with no inodes left. | Give the store a disk of its own, and limit MinIO by its disk. | `test_store_with_no_room_no_reserve_and_no_garbage_has_a_leader` |
| No leader on MinIO after eight elections in a row were cut short, as by a crash loop. The log says so. | Run `varve takeover --store-is-whole`. | `RunoffTest.OpenBugChoosesNothingOnceEveryRoundWasCutShort` |
| No leader if a node died during its election, and MinIO cannot read what it wrote because a drive is away | Bring the drives back. | `CostlyElection.OpenBugWaitsForTheUnreadableClaimOfADeadCandidate` |
| With deputies, no leader while the last leader and all its deputies are out of reach | Run `varve takeover`. | `WithDeputies.OpenBugNobodySucceedsAPanelThatIsGone` |
| With deputies, fresh reads get `LAGGING` once the store has stalled for 30 s, or once the deadline of a write that is on its way has passed. For the Python client's writes that is about 5 s. | Read at a timestamp. | `WithDeputies.OpenBugFreshReadsEndInALongStallOfTheStore` |

### Failovers

| What you would see | What to do | The test that is expected to fail |
| --- | --- | --- |
| A pause of the leader for 0.25 s can cause a failover | Raise `lease`. | `ShortPause.OpenBugMovesTheLead` |
| On a very slow MinIO, candidates can cut each other's elections short. Once, nobody led for 15 s, and once for 16 s, while the deposed leader of a minority kept standing. | Raise `lease`. | None: it was seen only in audits |
| Just after the store has stalled for seconds, a follower can depose a sound leader whose requests still hang. Fresh reads then wait for about 1 s. | Raise `lease`. | `CostlyElection.OpenBugFollowsACutAndAShortStallInAClusterOfTwo` |
| A failover takes up to 17 requests to the store in a row, or 25 on MinIO, if there are only two nodes or the leader has only lost the store | Allow for it in timeouts. | `CostlyElection.OpenBugMissesItsBoundIfOnlyTheStoreCanAgree` |
| On a store 0.25 s or more away, a failover takes a few seconds more than promised if the first new leader is cut off too | Allow for it in timeouts. | `Succession.OpenBugTakesTooLongOverTwoChangesOfLeaderOnASlowStore` |
| On MinIO, a planned change of leader [stops writes](slow-handover-refuses-writes.md) for about 26 requests to the store. If that is 0.1 s or more away, some get `NOLEADER`. | Send them again. | `CostlyElection.OpenBugRefusesAWriteAtAPlannedHandoverIfMinioIsDistant` |
| `RECENT` reads wait when a busy leader falls silent: for a quarter of a lease, or for all of it with two nodes or a trusted clock. After 3.5 s they get `LAGGING`. Ages wait for the next leader. | Use `--trust-clock` where it is true, or read at a timestamp. | `UnconfirmedWrite.OpenBugHoldsRecentUntilItFailsIfTheLeaseIsLong` |

### Writes are refused

| What you would see | What to do | The test that is expected to fail |
| --- | --- | --- |
| [The loss of one owner](lost-owner-swamps-a-small-store.md) swamps a small store, and its zone refuses reads for 10 to 15 s. | Give the store more cores, or retry in another zone. | None: it takes a store that is short of CPU |
| A leader that is [short of CPU](../starved-leader.md), as when it serves its share of the peak's reads on 4 cores, fails those reads. Without the right to raise its threads' priority, every node refuses writes too. It keeps the lead as long as it still answers. | Keep clients off the leader, as Varve's own do, and give it more cores. Send `STEPDOWN` if its machine is slow. | None: it takes a machine that is short of CPU |
| `OVERLOADED` or `UNKNOWN` for some writes of a long bulk load, if the leader has 50 Mbit/s or less to the store. In simulation at 20 or less, there are refused reads and failovers too. | Give it a wider link, or load more slowly. | `NarrowStore.OpenBugMovesTheLeadAt20Megabits` |
| No write of a value of 4 KiB or more is answered in time, if each request to MinIO takes about 0.7 s | Bring the store closer. | `OutOfTime.OpenBugFailsALargeValueOnASlowMinio` |
| On a link to the store of 20 Mbit/s, a new cluster's first seconds carry as little as 60% of the later rate | Send the refused writes again. | `NarrowFromTheStart.OpenBugCarriesTooLittleAtFirstButKeepsTheLease` |
| A nearly full store under a burst of overwrites is `FULL` again just after it had room, for a few seconds each time | Give it more room, and retry. | `DeletedRows.OpenBugFillTheStoreAgainJustAfterItHasRoom` |
| `OVERLOADED` for writes with a near deadline, for up to a minute after [a spell of slow replies](slow-replies-taken-for-lost-time.md) from the store, or [under a new leader](new-leader-overstates-lost-time.md) whose clock is fast, if the one before was frozen and died just after | Send them again, or give a later deadline. | `SlowReplies.OpenBugAreTakenForLostTime` |
| `OVERLOADED` for writes with a near deadline while the store's clock is over 1.5 s fast | Set that clock right. | `LoneClock.OpenBugRefusesShortDeadlinesIfTheStoreIsFast` |
| `UNKNOWN` for writes if each request to MinIO takes 1.1 s, even with the lease that the log advises | Bring the store closer. | `TooSlowMinio.OpenBugLeavesWritesUnknownThoughTheLeaseIsRaised` |
| `LAGGING` for a write to a node that has no trusted clock, if it started while nobody was writing the log, or took over a second to find the log's end | Route by `/readyz`, or send it again. | `StalledLog.OpenBugIsTakenForAFreezeByAnyOtherNode` |
| `LAGGING` for a write just after the network was cut for minutes, if the clocks have drifted 5 s apart meanwhile | Send it again. | `Drift.OpenBugIsTakenForAFreezeAfterALongCut` |
| `LAGGING` for a large value, if its client closes its half of the connection during the upload | Close after the reply. | `test_an_upload_that_is_half_closed_a_moment_later_is_served` |
| `UNAVAILABLE` for a change to the expiry of a value of 4 KiB or more, if another large value is written to that key meanwhile | Send it again. | `Expiring.OpenBugRefusesARenewalThatALargeValueOvertakes` |
| Writes wait for their syncs while Linux writes back a disk cache on the same disk as a directory store | Give them different disks. | None: it takes a real disk and a clock |

### Reads are refused or slow

| What you would see | What to do | The test that is expected to fail |
| --- | --- | --- |
| [One change feed of all keys](feed-falls-behind-the-far-peak.md) falls behind the peak on a distant store, and ends with `TOOOLD`. | Try several feeds by prefix, on nodes with spare CPU. | None: it takes the full benchmark |
| Reads fail, and wait behind each other for many seconds, at nodes that are still `warming` their caches | Route by `/readyz`. | `OutOfTime.OpenBugFailsAReadAtANodeThatIsWarming` |
| A follower that is cut off from the other nodes refuses some `RECENT` reads if MinIO is 0.3 s away, and all at 0.7 s | Route by `/readyz`. | `CutOffFollower.OpenBugRefusesRecentIfMinioIsDistant` |
| `UNAVAILABLE` for one read of over about 7,000 uncached keys. On a store 0.5 s away, the first pinned read also gets it after compaction has removed the file that it needs. | Split the read, or retry. | `OutOfTime.OpenBugFailsAReadOfVeryManyUncachedKeys` |
| Among many large reads that are not pages of a scan, one waits up to 40 s for memory | Raise `--client-buffers`. | `ReadBudgetTest.OpenBugKeepsTheLastOfACrowdWaitingForHalfAMinute` |
| A feed that is hours behind on a large store is slow. Its first page waits for a pass over the tables' keys, with no time limit, and so does one in about every 3 million changes. | Keep consumers running, or start again from a scan. | None: it is a matter of speed |
| One node is busier than the others, since ranges are level by bytes and not by requests | Connect with `route=False`. | None: it is a matter of speed |
| A transaction that adds to one key twice, or has `EXPIRE` after `INCR`, holds up the later requests of its connection | Give it a connection of its own. | None: it is a matter of speed |

### Dates and ages are refused

| What you would see | What to do | The test that is expected to fail |
| --- | --- | --- |
| `ERR` for a date near a write while the clocks disagree. If the store's clock is 20 ms off, that can be every date of a busy cluster. If every clock is set back, it is all earlier dates. Dates from before the upgrade to a release that records them get it too. | Synchronize the store's clock too, or read at a timestamp. | `DisputedDates.OpenBugAreAllRefusedOnABusyClusterIfTheStoresClockIsALittleOff` |
| On Amazon's S3, `ERR` for a date within 3 s of a leader's end | Read at a timestamp. | `ExactDates.OpenBugAreRefusedBesideACrashIfTheStoreListsWholeSeconds` |
| `ERR` for a date between a crashed leader's last writes and the next leader's start, and for an age over about 4 s into that time | Read a little earlier or later, or at a timestamp. | `NeverConfirmed.OpenBugRefusesTheDatesUntilTheNextLeader` |
| If all nodes crash just after a stalled write, and their clocks are 0.1 s or more off the store's, that `ERR` can last past the next leader's start, by the stall's length and 0.6 s | Synchronize the clocks. | None: only the refusal above has one |
| `ERR` for a date or age beside a failover or a stall of the store, once a hundred or so more have followed within the retention | Read at a timestamp. | `ExactDates.OpenBugAreRefusedOnceHundredsOfLaterLinesCrowdThemOut` |
| `ERR` for an age, for up to 2 s after the store has stalled for over 5 s | Send it again. | `AgesAfterAStall.OpenBugGetErrUntilTheClocksAreReadAgain` |
| `TOOOLD` for a date just after a pin's timestamp, if the pin was granted during a stall of the store | Read at the pin's timestamp. | `PinFromAStall.OpenBugKeepsNoDateUntilItLanded` |
| If one clock is fast during a `restore`, timestamps stay ahead of the date for 200 times its error | Set it right, and restore again. | `test_a_fast_clock_at_a_restore_leaves_no_timestamp_ahead` |

### With `durability deputies`

| What you would see | What to do | The test that is expected to fail |
| --- | --- | --- |
| No leader after all seats have crashed, if one comes back with an empty `--log-dir`, though the others usually have every write | Run `takeover --accept-loss`, which keeps what they have. | `Recovering.OpenBugNeedsATakeoverIfOneSeatComesBackEmpty` |
| In simulation, while the network stays split, the lead can keep moving, or stay with a node that most cannot reach | Mend the network, or set `durability store`. | None: it was seen only in seeds |
| `ERR` for a date or age that falls in an outage of all seats, since nothing dates the writes that came back from their disks | Read at a timestamp. | `Recovering.OpenBugRefusesAnAgeThatEndsInTheOutage` |
| No leader after all seats have crashed and a disk is damaged, though another has every acknowledged write. The damaged one holds a later batch, beyond a gap that no disk fills. | Run `takeover --accept-loss`. | `Recovering.OpenBugNeedsATakeoverIfADamagedSeatIsAheadOfTheOthers` |
| A store that is full when it comes back from a stall finds the reserve short by up to 128 MiB | Give the store room to spare. | None |
| Writes wait for the store while the leader has no sound `--log-dir`, or a seat's syncs take 20 ms to 1 s. Neither is replaced. | Send `STEPDOWN`, or stop that node. | `Holding.OpenBugKeepsALeaderWhoseDiskHasFailed`, `Holding.OpenBugKeepsASeatWhoseDiskIsSlow` |
| `varve_store` does not say `stalled` while the panel keeps writes going | Watch `varve_store_request_seconds`. | None |

### Indexes, backups, clones and `PURGE`

| What you would see | What to do | The test that is expected to fail |
| --- | --- | --- |
| An indexed lookup is slow for a value that many rows have passed through, as in a queue. It steps over their old entries until those are a tenth of the index, and below the horizon. | Index a field that seldom changes. | `Indexes.OpenBugStepOverEveryRowThatHasPassedThroughAValue` |
| With an index, a damaged row under its prefix holds up checkpoints for 5 minutes under each leader. A table that the store only answers with errors holds them up for good. | Put the object back, or send `INDEX DROP`. | `Indexes.OpenBugHoldUpCheckpointsWhileAnOldRowIsLost` |
| `backup --follow` was down through over 32 changes of leader. It then refuses the cluster, and that time cannot be restored. | Give `--not-a-copy` once. | None |
| The source collects nothing while clones of it keep overlapping | Leave gaps between them. | `CloneHold.OpenBugKeepsTablesThatNoLaterCloneNeeds` |
| `PURGE` of a range that may have had large values rewrites every blob with a dead value, and not only the range's | Purge many keys at once. | `Purging.OpenBugRewritesTheBlobsOfOtherKeys` |

### Starting, upgrading and keys

| What you would see | What to do | The test that is expected to fail |
| --- | --- | --- |
| A node cannot start while one request to the store takes as long as `checkpoint-interval`. It may exit and say so, or keep trying. | Raise the interval. | `FrequentCheckpoints.OpenBugKeepANodeFromStartingIfOneRequestOutlastsThem` |
| A directory store is refused as a copy after a remount, if it is on an overlay whose layers are on different file systems, with `xino=off`. A folder's inode does not last there. | Put the store on a volume. | None |
| SIGHUP ends a node in the 20 ms in which the program is loaded | Use `nohup`. | `test_sighup_does_not_end_a_node_that_is_being_loaded` |
| A damaged table under an expired key stops the deletes of expired keys, so their room does not come back. They still expire, and the leader logs it. | Put the object back. | `Expiring.OpenBugDeletesNoKeyAfterOneWhoseTableIsLost` |
| A node stops for 15 s when an S3 key from variables expires, though the new key is in place | Use a source that renews it, or restart each node before the old one expires. | None: it takes a clock |
| A full Ceph looks like an outage, and gives no `FULL` | Watch its space. | None: Ceph is not in CI |
| `init` or `restore` on MinIO refuses an empty store, if an earlier one was killed or lost the store just as it claimed that. So does a first `backup`, if two at once did. | Remove the object that it names. | `test_an_init_goes_on_from_a_killed_one` |
| A node exits at an upgrade from 0.2.0 or earlier if the old log is damaged. A store that 0.1.0 may have restored gives `TOOOLD` for some real timestamps. | `verify` and back up first. | `Migration.OpenBugServesNothingFromBeforeTheDamage`, `ServedRestore.OpenBugIsSuspectedOfAStoreThatWasOnlyQuiet` |

### Clients and tools

| What you would see | What to do | The test that is expected to fail |
| --- | --- | --- |
| A `SCAN` ends with an error if the node that gave its cursor stops | Begin again, or use `RANGE`. | `test_a_scan_outlives_a_restart_of_its_node` |
| `redis-cli --memkeys` and `--hotkeys` fail, and `INFO` always counts no keys that expire | Watch Varve's own metrics. | `test_redis_cli_can_weigh_a_key`, `test_info_counts_the_keys_that_expire` |
| redis-py's `lock().release()` and `extend()` need scripts. Its `digest()` and `delex()` get `ERR`. | Use `DELIFEQ` and `SET ... IFEQ`. | `test_a_lock_of_redis_py_is_released` |
| Python's `scan(parallel=...)` waits a `timeout` for each node whose own address it cannot reach | Leave it out behind a balancer. | None: it takes a clock |
| Valkey GLIDE refuses a list of several nodes | Give it one, or a balancer. | `test_only_one_node_says_that_it_is_the_primary` |
| Rarely, a Python call goes on after a signal handler has raised: inside a finalizer, or with `TimeoutError` from a handler that has dropped its frame and uninstalled itself | Have the handler set a flag too. | `tests/e2e/python_client/test_interrupts.py` |
| `import` from a pipe that pauses within a line [holds the rows before it](import-holds-rows-that-trickle.md) until more comes or the pipe closes | Write whole lines. | `test_a_row_is_committed_though_the_pipe_pauses_within_the_next_line` |

### Rare, or not reproduced

| What you would see | What to do | The test that is expected to fail |
| --- | --- | --- |
| [Several smaller refusals and needless failovers](smaller-refusals.md), and [a few failing seeds](three-fresh-seeds.md) of the simulator | Retry. | `test_leader_that_has_just_started_refuses_an_upgrade_too` |
| [Twelve rare refusals](seeds-after-the-durable-panel.md) in the simulator | Retry. | None: a seed replays only on its own commit |
| Not reproduced, and with no test: a few waits of 4 to 6 s after failovers on separate machines, a [`LAGGING` for an age](ages-wait-for-evidence.md#what-is-left) after a freeze of the leader on a slow store, and one `UNKNOWN` for a write on a sound MinIO | Retry. | None: not reproduced |
| In the simulator only, `UNKNOWN` for a write whose follower missed the leader's message, if the leader deletes that part of the log at once | Nothing: a real leader waits 10 s. | `DroppedPush.OpenBugLosesAVerdictIfTheLeaderCollectsAtOnce` |

## What no server can prevent

These can lose data or give a wrong answer. In each, a client, the store, the operator or the clocks tell Varve something false, and nothing that it can see shows that.
The guarantees assume that they do not happen.

### A client sends a stale or repeated request

The node gets a valid request, just like one that the program meant. Redis has the same faults.

| What happens | To avoid it |
| --- | --- |
| A client gives up on a write that has no deadline. The write is only delayed, and commits later over a newer value. | Give writes a deadline or `IFVERSION`, or use the Python client. |
| A library reconnects, and sends a transaction without its `WATCH`, which can overwrite another client's write. With `multi({pipeline: false})`, ioredis loses the `MULTI` too. | End the connection's name in `require-watch` and `require-multi`. |
| redis-py's `transaction()` [applies twice](redis-py-repeats-a-transaction.md) if the reply to `EXEC` is lost, even under `require-watch` | Have it write and check a key of its own, or use `COMMIT` with `TOKEN`. |
| A write is sent again with its token under another user's name, and applies twice. Each user has their own tokens. | Send it again as the same user. |

### The store loses or hides what it acknowledged

| What happens | To avoid it |
| --- | --- |
| A backup store loses the newest objects of a followed backup. That looks like its end, so `restore` gives an earlier state. | Check the time that it prints. |
| MinIO loses what it wrote while one drive was away, if you replace another before it has healed. Varve has it heal once a leader runs with all drives back, or in a backup store at the next backup. MinIO also takes a bare mount point for a new drive. | Wait for the healing. |
| Someone puts a directory or an Amazon bucket back to an earlier state, or removes the last second of its log. The cluster serves old values, unless some node's cache directory knows better. If a record vanishes from the middle of the log, and the leader dies before its next checkpoint, the writes after it are lost. | Keep cache directories, and let nothing else change the store. |
| The store says that it has synced when it has not, and [nothing shows it](unsafe-stores-accepted.md), as with an NFS export without `sync`. A power cut then loses writes. | Check it against the list. |
| A new expiry rule on the bucket deletes data before Varve notices the rule | Add no such rule, and keep backups in another bucket. |
| A proxy hides MinIO's name, its headers and `/minio/`, so Varve cannot check its drives. `init` can then make a new store over one that absent drives hide, and Varve accepts a layout of drives that a power cut harms. | Let proxies pass `/minio/` and MinIO's headers. |
| While MinIO's drives are away or failing, a proxy repeats an old `PUT`, which can lose a write | Have proxies repeat no `PUT`. |
| A MinIO server is stopped while frozen, as by `mc admin service freeze`, and answers 200 to writes that it has dropped. Varve cannot tell if a proxy drops `x-amz-id-2`. | Let proxies pass that header. |
| While MinIO's drives hide objects and it reports no fault, two backups at once, or two `init`s, can destroy their store | Run one at a time. |
| Behind a proxy that drops `x-amz-version-id`, someone turns on MinIO's versioning between two of Varve's checks. MinIO can then give old bytes while a drive is away, which loses writes. | Leave versioning off, and let proxies pass that header. |
| In a MinIO bucket that once had versioning, a deleted object can show again while drives are away. No harm from that is known. | Use a bucket that never had it. |

### The operator clones a disk, or says something false

| What happens | To avoid it |
| --- | --- |
| The `backup` and `export` of release 0.4.0 are run after `UPGRADE 4`. They [leave out expiries](old-backup-drops-expiries.md) and exit with 0, since a node cannot tell their scans from an application's. | Replace the tools first, as the steps of an upgrade say. |
| A node starts on an image of the store's disk, and cannot reach the leader. It becomes a second cluster if it is in a container, behind NFS or on a machine of the same name, or if no node has led since a `takeover`, since the image looks like the disk after a power cut or a move. | Copy with `varve clone`. |
| With `durability deputies`, the disks of the leader and all its deputies lose their last writes together, and go back no further than the store's last record. Those writes are lost, and only a running node that had applied them can tell. Older copies are noticed. | Never restore a `--log-dir`. Lose it, and run `takeover --accept-loss`. |
| The original store is started after `takeover --store-has-moved` on its copy. There are then two clusters. | Remove the original. |
| A store and its copy are both started, and an earlier release left no place on record: 0.3.0 or earlier led it last, or no node has led since the `init`, `restore` or `takeover` of 0.4.0. There are then two clusters. | Copy with `varve clone`. |
| `init`, `up`, `restore` or a first `backup` is run on the bare mount point of a volume that the machine has never used, and makes a new store there | Mount the volume first. |
| `backup --not-a-copy` is given for a copy, which then pushes out the real cluster's backups | Give it only if it is true. |
| `backup --take-over` is given for a trial's cluster, which shuts the real one out of its backup store | Give it only to the cluster that replaces the old one. |
| `VARVE_S3_IS_AMAZON=yes` is set for another server, which can then lose writes | Set it only for Amazon's S3. |
| A CSV file starts with notes that name the key column and have as many cells as the table, and its real header looks like a row, as with a digit in a name. `import` takes the first line for the header. | Give `--header-line N`. |
| In an upgrade from 0.3.0 or earlier, an old node is only paused, or the old `takeover` is run before `UPGRADE 4`. Reads can then be stale. Too early a `--through` lets hidden writes be lost. | Follow the steps, and replace the tools too. |
| `restore --backup-clock-was-slow` is given wrongly. The new cluster answers reads of the time that it lost, where it should refuse them. | Give it only if it is true. |
| `--trust-clock` or `--trust-host-clock` is given on a machine that can be frozen with its clock. Reads just after it thaws can be stale. | See virtual machines. |
| With deputies, `takeover` is run while the machines of the leader and all its deputies [are suspended](every-clock-stopped.md). If they resume, reads can be stale for up to 30 s. | Power such machines off first. |

### Clocks are wrong together, or a write was under way

| What happens | To avoid it |
| --- | --- |
| A read by date or age shows a write that had been sent by then but not answered, though a `LATEST` read up to 0.5 s later did not show it | Read at a timestamp. |
| A date is off by the clocks' error, if the store's clock and most nodes' are wrong or frozen together | Keep clocks synchronized, or read at a timestamp. |
| A date is off by an error of the leader's that no other clock can show. That is under 2 s for a lone node on S3. It can also be a freeze that the store shares, or one that comes while the clocks disagree and a write is under way. | The same |
| A write commits after its deadline if most clocks leap ahead, the leader dies within a second, and its successor's clock is [then set back](undated-step-hides-lost-time.md) | Keep clocks synchronized. |
| Keys expire sooner if most clocks leap ahead | Keep clocks synchronized. |
| A restored cluster [reuses the old one's timestamps](restored-under-slow-clock.md), if the old cluster's clock leapt ahead after its last backup | Keep clocks synchronized, and back up again after such a leap. |

## Limits of security

| Limit | What to do |
| --- | --- |
| Without certificates, clients' traffic and a stock Redis client's password are in the clear | Set up TLS. |
| Users have no quotas: one can take all the pins, or all of a node's memory for clients | Give accounts only to programs that you trust. |
| The status page shows a reader everybody's pins. `/metrics` shows anybody the number of keys, the data's size and the cursors' names. | Keep the HTTP port on a private network. |
| The users file holds passwords in the clear, since `LOGIN` needs them | Let only the node read it. |
| A stranger at the port for other nodes can make a node sign handshakes | Keep the port on a private network. |
| To turn TLS on or off, all nodes must stop | Plan a short outage. |
| With `--password-file` alone, a node takes only one password at a time, so a change refuses some new connections | Use a users file. |
| A range's first key stays in the manifest after that key is deleted | Put no secret in a key. |
