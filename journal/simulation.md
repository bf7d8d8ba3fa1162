# Simulation

The faults that matter need several rare things at once: a pause, a late create, a collection. Real
processes meet a few hundred faults in half an hour. The simulator met 1.2 million in ten minutes.
[The manual](../docs/testing.md#the-simulator) says how to run it.

## Choices

**How the oracle learns what committed.** A client that is told `UNKNOWN` does not know, and the horizon
soon erases the evidence. Three ways were weighed, and only the last was built.

1. Search the possible outcomes, as a linearizability checker does. That is exponential in the unknown
   writes, and one power cut leaves dozens.
2. Read the log in the store. That needs a second implementation of fences and floors, which could share
   the first one's mistakes.
3. Let each commit also put a marker key that is never deleted. The final scan then gives every commit's
   timestamp, through the public interface, and each check is one pass. The price: no commit that
   changes anything has a single op.

**One process for each seed.** A broken invariant or a hang is then one more line of the report, and no
state passes between seeds. A fifth of a sweep's CPU time is the kernel's.

**Each seed leaves things out.** Kinds of request and of fault get random weights, often zero, and each
size is either its default or drawn over orders of magnitude. An even mix was not measured against this.

**Probes come from the source.** The build collects every `PROBE` name, so a new one must be reached. The
only probe that no seed could reach was for damaged bytes. It was not excused: the store learnt to flip
a bit in a reply, and that fault then found the worst bug below.

## What it found

Seeds replay only on the code of their day. So all but the second, the sixth and the last of these have
a direct test in `tests/scenarios`.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1006241, 1008224 | **Two leaders, and two histories** | Collection took an unreadable record beyond a fence for the fence, and deleted the real one. The deposed leader's retry then landed in that slot. | An unreadable record is kept, and the search for the fence goes on. |
| 1708 | The store's "not found" reached a client | The leader's second lookup outlasted its checkpoint. | It looks again in the newer View. |
| 7078, 7095 | A pin and history expired early | A returning leader resumed its own estimate of the clock, which later epochs had fallen behind. The jump did not count as a step. | The clock continues from the last batch, and the moment when that was read. |
| 64 | `INCRBY` of a number: "not an integer" | With a tiny threshold, compaction moved the number into a blob. | Writers and compaction share one least size. |
| 3800 | `PINS` lacked a live pin | A stalled reader judged an old View at a later time. | At first, it used the time of the request. That was not enough: |
| 2013060 | The same | The renewal was sequenced, but not yet confirmed. | A pin is listed until the log's own time passes its expiry. |
| 6782 | A scan never advanced | On a slow store, each try at a page ran out of time before it was full. | A page also ends after a second. |
| 2 | A wrong increment result | Deletes in the same commit were added to it. | They count only in a commit with no increment. |
| 971 | `FUTURE` for a timestamp already served | A follower had missed a step of the clock. | `FUTURE` needs a View that a leaseholder has vouched for since the request arrived. |
| 1, with 256 nodes | Two simulated seconds took ten real ones | Each join sent the whole roster to everyone: cubic work at a failover. | Rosters are paced by the number of followers. |

## What it missed, and wrong guesses

- The fault run found the `FUTURE` error first. The simulator had been meeting it in one seed of 500, but
  no check objected. The fault run also found a needless handover after a slow failover, which breaks no
  promise that a seed checks. It has a direct test.
- The two leaders showed in 2 of about 35,000 seeds. CI's 3,000 would probably not have found them.
- Three kinds of failure were the simulator's own. It did not let an `UNPIN` overtake a `REPIN` on
  another connection. It did not let `DIGEST LATEST`, which is a scan, outlast a retention of 1 s. And
  overlapping slow-store faults multiplied up to a latency of hours, which did show that a node's start
  had no time limit.
- Of the planted bugs in the simulated code, 3,000 seeds catch all but two. `lost_record_taken_for_tail`
  needs a lost object, which no seed draws. `forward_crosses_epochs` is reached often, but hardly ever
  so that a client could notice. Scenario tests cover both.

## Overload

No seed of 3,000 used to shed a write, or run out of patience for the store. Real rates would cost too
much, so the links are narrowed to tens of KB a second, and 30 to 60 writes a second overload them. The
choice is a plan's last draw: of seeds 1 to 3,000, 381 changed, and the rest logged what they had before.
A sweep takes about 15% more CPU. No check was changed, and no fault of the product was found.

| Probe | Seeds of 3,000, before | After |
| --- | --- | --- |
| `forwarder.surplus_shed` | 0 | 92 |
| `forwarder.sent_on_leaders_share` | 54 | 186 |
| `forwarder.link_window_full` | 917 | 1,159 |
| `read.no_patience_to_catch_up` | 3 | 23 |
| `read.no_patience_to_fetch` | 0 | 46 |

- **Writers that only deepen were not enough.** Their late writes are shed, and seldom passed over. A trial
  bug that sent passed-over writes out of order survived 30,000 seeds. With a writer of fixed depth, 33 of
  9,000 caught it. The planted `shed_write_sent_anyway` fails 72 of 3,000.
- **The ordinary faults hardly ever used up the patience for fetches**, in 2 seeds of 3,000. So the reader's
  node has its fetches held for 6 s, half the time.
- **One failure was the plan's own.** Compaction in steps of 553 bytes needed over a minute for the flood's
  rows, and held up flushes and collection past the limit for recovery. These seeds' steps are now at least 16 KiB.
  Its tables were far larger than a step, so each step rewrote the rest of one. Given time, that seed recovers in 62 s.

The checks do not ask whether a write deserved its `OVERLOADED`, or how much still commits. The scenarios do.

## Counts

All on a 32-core machine that was busy (load 60 to 90, except for the run with overloads).

| Run | Result |
| --- | --- |
| Seeds 3,000,001 to 3,100,000, after the fixes above, 12 jobs | No failure, in 9 min 24 s. 28.5 million requests, 5.9 million commits, 1.2 million faults, 352,000 epochs, 3.8 million checkpoints, 25 simulated days. All 59 probes fired, the rarest in 466 seeds. 6,250 seeds ran twice with equal traces. |
| Seeds 1 to 100,000 at 1c76d0f, after the review's fixes and the first speed work | No failure. All 59 probes fired, the rarest in 427 seeds. |
| Seeds 1 to 80,000 at f81d200, with overloads | No failure. 25.4 million requests, 6.2 million commits, 916,000 faults. Every probe fired, and 2,597 seeds shed writes. |
| 256 nodes: seeds 1 to 4 before the last two fixes, and seed 3 after | No failure. Seed 3 takes 13 s of CPU. |
| 16 nodes, 1,000 seeds | No failure. |
| Under ASan and UBSan, 600 seeds | No failure. |

## In detail, at commit dd5d5e05

### What a seed draws

| | Range |
| --- | --- |
| Cluster | 1 to 7 nodes, some that never lead; clocks that drift by up to 1% and are up to 2 hours off |
| Settings | Lease, retention and checkpoint interval down to their least; queues, records, blocks, tables, blobs, pages and caches down to a few bytes; a fan-out down to 1; records compressed or not; so little memory that large reads take turns; in half of the seeds, the constants of flow control |
| Clients | Every kind of op, conditions, pipelines, tokens resent on other nodes, keys that expire (in two seeds of five), large values, reads at every `when`, scans that move between nodes, pins, feeds that move between nodes and keep cursors, `HISTORY`, `DIGEST`, `CONFIG SET`, `CHECKPOINT`, `STEPDOWN` |
| Processes | Kills, clean stops, pauses that outlast a token, freezes as long in which the monotonic clock stops (also of a whole panel, or all of it but one), clock steps, stalls and faults at pause points, a held record or root that lands amid an election |
| Network | One-way and two-way partitions, broken links, delays of up to 2 s |
| Store | Requests that fail, hang, land late, land twice, lose their reply or return a flipped bit; in two seeds of three, creates that replace any object any number of times; a record, start or root that gets and listings do not find; a stalled store, or one with less room than it uses; power cuts that drop unsynced objects and undo deletes |
| Deputies, in one seed of five | 1 to 6, turned off and on by clients. A node is not expected to take over while faults keep it from every member of the last panel. |
| Overload, in one seed of eight | Narrow links into or out of every node, offered about 2 to 5 times what they carry; writers that keep deepening their pipelines, and one at a fixed depth; a backlog of reads on a node whose fetches may hang |

Seeds with an overload meet the same faults and the same checks as the rest. None
is drawn with `--nodes`.

With `--failing-minio`, a create is two requests, and always replaces an object of its name. Drives also go away in turn, so that no kind of request finds some objects.

The RESP server, the real stores and the disk cache's files do not run in the simulator. Most nodes get a
stand-in for the disk, and share it as real ones do.

### What is checked

Each commit also puts a key of its own. At the end, that key's version says whether and when the commit
happened, whatever its client was told. Every answer is then judged against a plain multi-version map.

| File in `sim/run/` | Promises |
| --- | --- |
| `check_writes.cc` | Acknowledged writes survive. Refused ones leave no trace. A token applies once. Each commit and refusal is right for the newest state, in real time and in its connection's order. |
| `check_reads.cc` | Reads, pages, digests and histories are exact. `LATEST` is linearizable, and `RECENT` at most 5 s stale. A read by age is that old, and at most 5 s older. It leaves out a late write only while no client had seen it, unless the write's confirmation was never logged. No date or age shows a write that a `LATEST` read 0.5 s later lacked. A true date is refused, or gives a state that lacks nothing and is at most 10 ms too new. It may be off by a wall clock's error only if that is under 2 s, which the store's clock may not show. |
| `check_horizon.cc` | The horizon passes no live pin, and nothing younger than the retention. |
| `check_feed.cc` | A page of changes has exactly those that were committed, and an empty one is as fresh as `LATEST`. A cursor stays where it was put, and holds the horizon. |
| `check_answers.cc` | Answers come within 4 s of their turn, not counting pauses, or a read's wait for memory. |
| `check_errors.cc` | Every other error has an [excuse](simulation-excuses.md#excuses), and a fit successor takes over when asked. |
| `check_collection.cc` | A checkpoint is collected under a node only after the leader has waited for it, or could not hear from it. |
| `../cluster/machine.cc` | No node takes the store for emptied or rolled back. |
| `stage.cc` | At most one node holds a lease, and no horizon moves back. |
| `lasting_partition.cc` | While a partition lasts, a node that most reach leads within the promised time, and stays. Three runs in ten end with such partitions, some on a slow store. |
| `check_takeover.cc` | If the leader and its deputies lose their disks, nobody leads until a takeover. If they reboot, somebody does once they are outwaited. No write is lost unless a takeover names it, even if every seat's disk is old or damaged. |
| `recovery.cc` | Once faults stop, every node writes and reads, garbage and expired rows are deleted, space is given back, and the reserve shrinks. |

One seed in 16 runs twice and must leave the same trace. With `--require-branches`, a sweep fails unless
every branch that `REACHED` marks in the simulated code has been taken.

### Planted bugs

`PLANTED_BUG("name")` marks a fault that exists only in test builds, and only while
`VARVE_PLANTED_BUG=name` is set. `scripts/planted_bugs.py` switches on each in turn, and tries the test
that `scripts/catchers.txt` names, then its folder's unit tests, then the scenarios, then up to 3,000 seeds. It names the test or seed that caught
it, which must pass without the bug. `--every-layer` goes on after the first catch.
