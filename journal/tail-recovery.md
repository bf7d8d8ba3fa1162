# Getting a durable panel's tail back

## The problem

With `durability deputies` a write is acknowledged once three disks have it, and the store gets it 100 ms later, or after a stall up to 30 s later.
A trial had shown the gain, 3 ms for a commit against 166, but had no recovery: any failover lost the last writes. An earlier model of one epoch
left out a second epoch, the choice of a start, records that land out of order, torn tails and failed syncs.

## Where the tail goes

| Option | Verdict |
| --- | --- |
| The candidate writes the missing records under the old epoch's names | The old leader's own creates may still land, with other bytes (L2). |
| The tail is inside the start | Starts are never deleted, so user data would stay for ever. With latches a start is also copied into a pledge. |
| The tail is the new epoch's first record | No new kind of object. But nodes resend their undecided writes as soon as they apply a start (W4), so each write in the tail would apply twice. |
| One object of batches, applied with the start | A cut in the tail would have no slot from which a node could read on. |
| **One object of rebuilt records of the old epoch, just before the start** | Each entry on a seat has its slot, so cuts keep theirs. Nothing after the tailer knows that a record was rebuilt. |

The last rebuilt record may hold fewer batches than the one that the old leader sent, and that one may land at any time. It can never be confirmed, since
the slot before it was found missing behind a closed gate. So the tailer drops it as it drops any record beyond a seal.

The object's name ends in a random number. A campaign may find the end of the log twice, and get different tails for one slot.
It lies in `log/`, so collection needed only to know the suffix.

## The seat's files

| Option | Verdict |
| --- | --- |
| One growing file, rewritten now and then | A sync took 0.4 to 0.7 ms in a growing file, and 0.2 to 0.4 in one that had been written before (the trial's figures). |
| A ring of fixed size | It must hold the longest stall, so each node would write over 64 MiB of zeros at its first start. Small groups are padded, so no size is sure to be enough. |
| **Two halves of 4 MiB that take turns** | The writer moves to the other half only once the store has all that it holds. In a stall it just goes on, and the file grows. |

A group is one write and one `fdatasync`, and the next begins only when that has ended. So any later sound group proves that an earlier one had been synced, which tells damage from a torn tail
without a commit mark. Groups are padded to 4 KiB, so that a torn write cannot touch one that was synced. Damage to the very last group looks like an old disk, and is covered as one is.

The list of processes is a third file, and not the ledger. A ledger speaks only in the very file that it was written to, so a directory that was copied to a new machine would be worthless.
And a ledger that outlived its halves would call an empty tail whole.

## Every disk, or most

Two of three disks are enough if at most one is old. All three are enough if at least one is current, and a node cannot tell an old disk from a current one.
Snapshots are usually taken of all machines at once, and restored for some, so the stronger rule was kept.

Its price is that a crash of all three with one disk lost needs an operator. At first `takeover --accept-loss` would then have thrown away two good copies, since it reaches only the store.

| Option | Verdict |
| --- | --- |
| `takeover` dials the seats | It would need the peers' password and certificates. |
| `takeover --log-dir`, once for each directory | The operator must copy directories between machines during an outage, and loses writes by forgetting to. |
| **A node that is stuck for 2 s leaves its disk's tail in the store** | Nothing to remember. It also serves disks that came back at new addresses: with all three deposits, a plain `takeover` loses nothing. |

Now that [records expose old disks](#old-disks), an empty disk could count as an answer while most are there. That was weighed again, and not built.
In a stall, or after disks have lied about their last syncs, the two that are left can lack writes and show no sign of it. The empty one is then the only warning, and the price of heeding it is one command.

After a reboot of all three, a candidate still waits 32 s (D4). The model shows no need for that while one disk is current, but the wait is all that protects reads if all three are images.

## Old disks

At first any undamaged disk was taken to be current, so [an old one could vouch for two damaged ones](bugs/old-disk-vouches-for-damaged-ones.md).

| Option | Verdict |
| --- | --- |
| Refuse if any damaged disk goes further than the longest tail | One flipped bit on the disk that was ahead would call for an operator. |
| Refuse only if every damaged disk does | One of them may be old too, and then hides the other's evidence. |
| A mark on the disk after each sync | It tells a damaged last group from a torn one, but costs a write, and a rollback takes the mark too. |
| **Join the disks' entries, and refuse while one lies beyond a gap** | A flipped bit needs an operator only in a group that no other disk has, with another after it. Disks that lie about their syncs leave just that. |
| **Records and entries say how far all seats had synced** | About 10 bytes each. A copy of a disk from before the store's last record is known to be old, whatever the others show. |
| Ask the running followers what they have applied | Not built. They already exit with `CORRUPT`, and a crash of all seats seldom spares them. |

A slot and an index do not show that the last entry of a slot is missing, so entries are also numbered through their epoch.

What is left needs all three disks to lose their last writes, with no sound group after them, and to go back no further than the store's last record. Nothing on the disks or in the store then differs from a crash a moment earlier.

The simulator's damage amid other faults now spares a group that may be on one disk alone and is not its last, since no operator acts there. The last phase of a run damages any group, on every disk at once.

## What is refused after a loss

The lost span begins after the last batch that was kept. It has a list of its own in the state: the span of a restore could not be shared, since a second loss would have replaced the first.

At first it ended 2 s after the takeover's date. That was wrong twice. The next leader's clock began ahead of every other, which refused dates, so the takeover had to wait those 2 s.
And a model-made test on real processes stepped the nodes' clocks forward while the store was cut off: 3,878 acknowledged rows were lost beyond the span. The gap had been known, and taken for too rare to matter.
A bound needs no clock if a panel confirms nothing that is over 30 s beyond the last batch in the store.

## What the simulator found

Its disks tear, fail, fill, slow down, roll back and are damaged, with one sound disk left on every panel. The first 4,300 seeds showed no loss and no wrong answer.

| Finding | Seeds | Outcome |
| --- | --- | --- |
| A leader that alone had lost the store led for 30 s more, since its pushes counted as the log moving | 6 of 2,200 | They no longer count |
| On a slow store, records closed faster than they landed, and a handover waited 21 s behind them | 4 of about 200 on a failing MinIO | While more wait than may be in flight, the store confirms writes |
| The clock ran ahead after a loss | 3 of 1,500 | The wait above |
| An age was refused just after a tail came from disks, 3 s after the crash | 2 of 2,100 | Open. No record's date bounds such a batch, so it can be neither shown nor left out. |

The test of late records passed at first with its rule switched off: the new leader's first checkpoint had replaced the wrong row before anybody read it.

On real processes, each seat had an ext4 image of its own, which was copied while mounted. No acknowledged write was lost.
A cluster with the default deputies had a leader 32 s after a reboot of all three, also beside four busy loops for each core.

## The model

`model/seats.pml` has two seats, a leader in each of two epochs, and up to two candidates.

| Search | States | In CI |
| --- | --- | --- |
| One candidate, two batches, two records in any order | 2.2 million | Yes |
| The same with one record and failed syncs | 0.5 million | Yes |
| The same with one record and damaged disks | 0.2 million | Yes |
| Two candidates and two leaders, one batch each | 0.2 million | Yes |
| The same with a record each | 15 million | No: it takes a minute. It held. |

Twenty-five variants that each lack one rule fail. Its first counterexample was its own: two candidates shared the count of old disks, so each could meet a different one.
It leaves out liveness, dates, split batches, cuts and collection, which the simulator has.

## In detail, at commit dd5d5e05

### A change of leader

A candidate needs the writes that only the panel has. It stores them before it begins its epoch, so every node finds them in the log.

```
leader      batch 7: all sync, OK    batch 8: all sync, OK    dies
store       record with 7 ........... lands, or not
candidate                            closes the gate ── a deputy stops, and gives 7 and 8 ── stores them ── start
```

| Of the leader and its deputies | Then |
| --- | --- |
| One process still runs, and can be reached | That is enough. It does not matter what disks the others come back with. |
| All were killed, and **every** `--log-dir` is back at its address | Their tails are joined. One disk must be current and undamaged, and the others may be old, torn or damaged. |
| The same, after all have rebooted or the directories were copied | The same, after 32 s |
| Every `--log-dir` is back, but at new addresses | `varve takeover`, which loses nothing |
| All were killed, and a `--log-dir` is empty or gone, or has a file cut short | No node leads, since the others may be old. See below. |
| Every `--log-dir` is old or damaged, or a damaged one shows a later write than any can give | No node leads. Put a current one back, or see below. |

Each record says how far all the seats had synced, which exposes an older copy of a disk. Writes are lost with no warning only if **all** the disks lose their last writes, and go back no further than the store's last record.
A running node that had applied them then exits with `CORRUPT`.

A node refuses to start on a `--log-dir` that another process is using, that another cluster has used, or that is in memory, in a container's own layer or on a network file system.
The directory takes 8 MiB, and more in a stall of the store: each sync writes at least 4 KiB. A node whose disk fails or fills gives up its seat for a minute.
