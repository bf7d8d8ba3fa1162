# The fault run

## The problem

The simulator runs the protocol's code, but not the sockets, threads, RESP server, disk cache or a
real store. The fault run checks those, as a client sees them. It was written from the promises, and
its checker shares no code with the engine.

```
tests/faults/run [--store minio]     one fault of each kind, then the check
tests/faults/run --nodes 5 --readers 2000 --rate 5000 --seconds 1800 --faults 200     the soak
tests/faults/check DIRECTORY         check a recorded history again
```

It exits with 1 if a promise broke, and with 2 if the run is void because too little succeeded.
`tests/faults/findings.py` lists the 27 promises, and `nemesis.py` the faults. The cluster has a
retention of 2 s, a checkpoint every 500 ms, a lease of 500 ms and small caches, so that reads meet
the horizon and pickups all the time.

## Knowing what committed

A fault leaves writes in doubt, and each one may or may not explain a later read or refusal. These
options were weighed on paper, and only the last was built.

- **Search for a linearization.** No such checker is packaged, and the search grows with the writes
  in doubt. It also ignores the timestamps that Varve gives, which are most of its promises.
- **Resend with the token until there is an answer.** A refusal speaks only for its own copy, so this
  never proves that a write did not commit. It would also leave no write that was sent only once.
- **Read `HISTORY` for every key.** That needs a pin that stops the horizon, or a race against it.
- **Receipts.** Each `COMMIT` also puts an empty value under `receipt/<token>`. After the faults, one
  scan of the receipts says whether and when each write committed. The checker builds a plain
  multi-version map from what those writers sent, and compares every reply with it in one pass.

The receipts come from the system under test, but they cannot hide a fault. A lost receipt of an
acknowledged write is a lost write. A receipt that is wrong for a write in doubt makes the reads of its
other keys wrong. One-key commands carry no receipt, so they run in pipelines on private keys and are
compared with running them in order.

All processes share one monotonic clock. The newest timestamp acknowledged before a request was sent,
and the oldest commit sent after its reply, bound the states that it may have seen. That turns
linearizability, staleness and the grounds for a `CONFLICT` into look-ups.

Plain commands name no timestamp. An `MGET`, a `HISTORY` or a whole `SCAN` iteration must match the
map at some moment between those bounds. Transfers by `MULTI` and `EXEC` must keep the accounts' total,
and some set balances from what they read under `WATCH`. Each also increments a counter, which shows
whether it applied, and how often. These clients have their own process, so that hashing a 64 MiB value
delays no other.

## Clocks, the horizon and space

Wall clocks go wrong by 3 s, 90 s or 2 h, on one node or on all, while the other faults go on. So the
run is no longer for it, and a node may start cold or take over with a wrong clock. libfaketime was
tried first, and hung `varve --version` in a recursive `clock_gettime`, probably from jemalloc's
start-up. A small shim is preloaded instead. Pins, tokens and the retention are all judged in real
time, so a step that ages one of them shows.

A step holds the horizon, and a client cannot see a small one. So the limit of two checkpoint intervals
is judged only where the nodes reported timestamps at most 250 ms apart for the last 3 s, and no pin
held the horizon. That leaves about 500 samples a minute.

A run with `--seconds` ends by writing and deleting 64 MiB, releasing every pin and falling idle. Within
10 intervals of the horizon passing the delete, the store must be at most twice the live rows and 4 MiB.
In the first three such runs that took under 0.1 s.

## Errors and time limits

[A separate entry](fault-run-errors.md) has how each error is traced to a fault.

## Faults that clean up after themselves

The run starts in its own network and mount namespaces, and the kernel kills its children when it
ends. So copies run side by side on the same addresses, and nothing is left after `kill -9`. The store
is an ext4 filesystem in an unlinked file. `fsfreeze` stalls it, a ballast file fills it, and ext4's
shutdown call cuts its power. A frozen filesystem would outlive the run, so a separate process freezes
it, and thaws it when its pipe closes. Killing a harness in mid-freeze left no process or loop device.
Without root there is no such filesystem, and those three faults are left out.

## Can it fail?

`test_checker.py` adds one lie at a time to a small true history, at least one for each promise, and
demands that just that promise is reported. Fourteen planted bugs were also each given one short run
on a directory. Eleven were caught:

| Planted bug | Among the promises broken |
| --- | --- |
| `acknowledged_before_sync` | no node dies; the horizon; pins |
| `cursor_needs_its_key`, `delete_dropped_early`, `horizon_version_dropped` | scans |
| `stale_evidence_trusted`, `write_judged_at_old_timestamp`, `writes_in_flight_ignored` | conditions |
| `lag_runs_from_reply`, `probe_answered_without_lease` | `LATEST` |
| `lag_ignored` | `RECENT` |
| `pin_ignored` | pins |

It missed `skip_directory_sync`, `floor_check_skipped` and `fenced_within_lease`. The likely reasons
for the first two are that ext4 commits a rename with any later sync, and that L6 stops a candidate
that the missing floor check lets through. The third was missed again with the leader cut off from
both peers and store: on a busy machine, the successor's first commit came after the old lease had run
out anyway. Those three need the simulator or the models.

Seven more bugs were put into one build by hand: `WATCH` ignored, `SCAN` pages each at `LATEST`, `HISTORY`
without the value at the horizon, `REPIN` doing nothing, a horizon 0.9 s late, no sweep, and a horizon
that follows a step at once. A run of one minute reported the first six. The last shows only if no pin
holds the horizon at the step, and a run of two minutes reported it.

## What it found

In the engine:

- **A needless second election.** If the old leader had been silent for over 1.5 s, every follower
  complained of the new epoch as it crossed the fence, and the new leader handed over 1.5 s later,
  sometimes to itself. No check covers this. It showed in the nodes' logs.
- **`FUTURE` for a timestamp that had been served.** After a stalled store the cluster's clock stepped
  5.6 s. A follower that was 0.4 s behind judged a timestamp from after the step by the clock from
  before it. It showed in two runs on MinIO.

Both are fixed. Three slow failovers then gave no handover, and four runs of three minutes (169 faults,
two of them mostly stalls and partitions) gave no `FUTURE`. No run found a wrong value or a lost write.
A short run of a ThreadSanitizer build gave no report.

In the checker:

- It timed a leader's replacement from the moment that the fault counted as effective, which was after
  the replacement, so that check could not fail. Its unit test passed, because the made-up fault was
  effective at once. Printing the real times, all under 0.3 s, gave it away. They are 1.8 to 3.5 s.
- Three false alarms: `STEPDOWN` to a node that was down, a connection from before a restart that broke
  during a later partition, and `PIN RECENT` that was held through a failover for longer than the
  retention.

A separate, model-made review of those corrections found two that excused too much. Every reply to
`STEPDOWN` had gone unjudged, and a refused `PIN LATEST` could name a stale timestamp. Both are checked
again. That came after the soaks; six short runs pass with it.

## Cost

On a 32-core machine that was busy with builds (load average 50 to 85), a short run takes about 80 s on
a directory and 95 s on MinIO. Six minutes with the soak's settings made 107 faults, 70,060 commits and
1,407,897 checked reads. They took 2.3 cores, left 77 MB, and were checked in 15 s. A value is recorded
as its length and CRC, and each file is checked by its own process. With the plain commands and wrong
clocks added, one seed's short run took 74.6 s, against 74.3 s without them, run side by side. Seven
minutes with the soak's settings then took 2.1 cores, left 90 MB, and were checked in 18 s.

Two full soaks passed: one with 538 faults, and one at 1c76d0f, after the last fixes, with 546.

## Limits

- A wait is reduced by the time for which the client's own process was not running. That keeps the 4 s
  and 10 s limits strict on a quiet machine and fair on a busy one. The report prints the total.
- A pin is held to nine tenths of its life, since it expires by the cluster's clock.
- Not checked here: damaged objects, `PINS`, `READONLY`, `CONFIG SET`, reads at `-30s` or a date, who
  leads after `STEPDOWN`, a token on a different write, and conditional plain writes such as `SET NX`.
- The short run does not check space, and seldom writes a value of the full 64 MiB.
- MinIO is paused, filled and cut off, but its power is not cut: by default it does not sync.

## In detail, at commit dd5d5e05

### What checks each promise

Guarantees states the promises, and the audit has [its own list](../tests/audit/promises.md).
Tests cite the rules by labels such as L5.

| Promise | Scenarios | Simulation | Fault run | Model |
| --- | --- | --- | --- | --- |
| Durability | `PowerCut`, `DeposedLeader`, `SlowCandidate`, `LateRecord`, `RivalClaims`, `UnsyncedObject`, `DeathInACheckpoint`, `HiddenObjects` | `check_writes` | `durability` | `log.pml`, `latches.pml`, `roots.pml`, `migration.pml` |
| Exact reads | `StalledReader`, `NewGeneration`, `Pruning`, `Transfers` | `check_reads` | `exact-reads`, `history`, `plain-reads` | |
| Scans skip and repeat nothing | `Scan` | `check_reads` | `scans` | |
| `TOOOLD` when due, and pins hold | `Horizon`, `Pins`, `WrongClock` | `check_horizon` | `too-old`, `horizon`, `trailing`, `pins` | |
| Conditions, and refusals | `StaleEvidence`, `Promotion`, `Writes`, `Failover` | `check_writes` | `conditions`, `refusals`, `transactions` | |
| `LATEST` is linearizable | `Lease`, `UntrustedClocks`, `Handover`, `DeposedLeader` | `check_reads` | `latest`, `timestamps` | `reads.pml`, `lease.pml` |
| Both hold with deputies | `Vouching`, `Dismissing` | The same, and `check_takeover` | The same, with `--deputies 2`. The audit takes it too. | `deputies.pml` |
| No write is lost with `durability deputies` | `Holding`, `Recovering`, `Seat` | The same, with `--durable`, where seats' disks tear, fail and roll back | With `--durability deputies`. `test_seats.py` cuts the power of real file systems. | `seats.pml` |
| `RECENT`, and refusal after 5 s | `StalledRecentRead`, `DelayedReply`, `LeftBehind` | `check_reads` | `recent`, `cut-off` | |
| Deadlines | `LateLanding`, `MaxTs` | `check_writes` | `deadlines` | `deadlines.pml` |
| Order, tokens, and "not applied" | `PipelineAcrossASeal`, `Failover` | `check_writes` | `order`, `tokens`, `not-applied`, `counters` | `writes.pml` |
| No crash or wrong answer from pruned or damaged data | `DamagedObject`, `MissingRecord`, `BadManifest`, `DelayedPointer` | `check_answers` | `alive` | |
| Answers within 4 s, failover, recovery | `UnreachableLeader`, `StoreOutage`, `LargestCommit`, `HeavyWriter`, `Relays`, `SharedCache`, `ColdStart` | `check_answers`, `recovery` | `answers`, `errors`, `failover`, `recovery` | |
| Overload is shed, and a backlog of reads fails together | `Overload`, `NarrowLink`, `WriterAtTheLeader`, `DistantStore`, `ReadBacklog` | | | |
| Wrong and frozen clocks | `WrongClock`, `Dates`, `Ages`, `Freeze`, `LongFreeze`, `UntrustedClocks` | `check_reads`, `check_writes` | `timestamps` | `reads.pml`, `lease.pml` |
| A full store goes on | `FullStore` | `check_errors`, `recovery` | `errors` | |
| Space comes back | `Blob`, `RewrittenBlob` | `recovery` | `space` | |

`tests/e2e/durability/test_power_cut.py` also runs a real cluster on a directory that forgets whatever was not
synced. `tests/data` holds a store and backups from each earlier release, which every build must open whole.
`tests/migration` upgrades a simulated old store, killed at each request and raced by old nodes. `test_upgrade.py` rolls a cluster
from a real build of the previous release to this one and back, under load. `make previous-release` builds that from the project's history.

### The fault run

```sh
tests/faults/run                  # one fault of each kind; add --store minio for S3
tests/faults/run --nodes 5 --readers 2000 --rate 5000 --seconds 1800 --faults 200 --out soak
tests/faults/check soak           # judge a record again
```

It kills, pauses, partitions and restarts nodes, wipes and rolls back their caches, sets their clocks
wrong, and stalls, fills and cuts the power of the store. It runs in network and mount namespaces of its
own. Faults of the store's disk need root. It exits with 1 if a promise broke, and with 2 if too little
succeeded for the run to count.

Every error needs a fault that could cause it, on that node and at that time. A fault stops counting 1 s
after every node has served again, and at the latest 4 s after it was undone, plus its own length if it
dropped packets. `tests/faults/troubles.py` says what each fault may cause. A sync of the machine's own disk
that takes over 0.5 s counts as a fault too.

### Long runs

On a 32-core virtual machine, at commit 346d177 unless the row says otherwise.

| Run | Size | Result |
| --- | --- | --- |
| Simulation, at commit f4ac93e: seeds from 17000000, of which 15% ran with `--deputies` and 15% with `--failing-minio` | 80,000 seeds: 26 million requests, 5.0 million commits, 955,000 faults, 325,000 epochs | No write was lost. [18 seeds failed](bugs/three-fresh-seeds.md): one for a wrong date, since fixed, two for faults of the checker, and 15 for refusals. |
| The fault run's soak, as above but for 25 minutes, on a directory, with `VARVE_FAN_OUT=2` | 2,000 readers, 465 faults, 270 epochs, 351,065 commits, 6.1 million reads | All 26 checks held |
| The audit: `--nodes 20 --seconds 420 --seed 601`, on a directory | 1.6 million requests, 244,881 commits | All 79 checks that apply held |
| The audit: `--nodes 7 --seconds 600 --seed 602 --serve='--fan-out 2'`, on MinIO | 2.2 million requests, 249,291 commits | All 80 checks held |
| Fuzzing, at commit 9615dff or earlier | 10 minutes for each of 8 targets, 39.6 million inputs in all | No fault |
| Fuzzing, at commit 22c4296 | 3 minutes for each target but RESP and tables, 13.2 million inputs in all. Only 429,000 were in the five targets that run a node or a cache. | No fault |
| Scenarios, on the present code | Over 400 tests | All pass, or fail as expected |
| Models | Up to 13 million states each | All hold |
| Planted bugs, on the present code | Over 40 | All caught |

Separate machines has runs with power cuts of virtual machines. Not
tested: Amazon's own S3, NFS, and a power cut of physical machines.
