# Who sits on a panel

## The problem

Deputies were to become the default on S3, so nobody would choose their price any more. Three findings stood in the way.

| Finding | How it was known |
| --- | --- |
| The leader took the first followers by name. Names often begin with the zone. | Nine nodes in three zones: 17 of 81 panels lay in one zone, where chance gives 3. Losing it took an operator. |
| A deputy that was late for 0.3 s gave way to any follower that had not been tried. | Sixteen loaded machines named 51 panels in five minutes. Over half of all vouches were late, and each change sent reads to the store until a record was confirmed. |
| One disk that came back after a reboot let a candidate outwait the panel. | That disk may be an image. If the members were only suspended, with their clocks, they served stale reads once thawed, and no operator had said anything. |

## Zones

`Seating` ranks followers by when they were last tried, then by whether they add a zone, and then by lot. The first rank keeps a node that cannot serve from holding a seat empty, if it is alone in its zone.
A new leader hears from its followers one by one, so its first choice is often poor. It therefore goes on looking for a follower that would add a zone, and enlists that one before it lets the other go.

To infer zones from addresses was not built: subnets do not map to zones in any one way.

## Slow seats

Lateness is measured on the leader, and most of it under load was the leader's own, or common to all followers. No threshold on one deputy can tell that from a slow deputy.

| Option | Verdict |
| --- | --- |
| A higher threshold, or a longer pause between changes | Still changes seats for nothing under load, and keeps a slow deputy for longer |
| Ask every follower always, and rank them | Five times the messages on the leader's busiest path, with 15 followers |
| **Ask one understudy the same questions for 2 s** | One more message, and only while a seat is slow. What both share cancels out. |

The understudy must be late under a quarter as often as a holder that is late half of the time. `Seats.StayPutIfEveryFollowerIsAsSlow` names no new panel in 70 s.
A deputy that is silent for 0.3 s still goes at once.

## Reboots

A candidate now outwaits a panel only once every seat's disk has spoken. In the model that wait ends nothing, as if every clock stood, and one image breaks no promise. `D4_EVERY_DISK` shows the old rule failing.
So the leader must be in its ledger before it names a panel, which it did not wait for before.

The price is an operator if all three machines reboot and one disk is lost, or if two come back at new addresses. Nodes without a leader know no other addresses. Notes in the store would cure the second, but need a new kind of object and its collection, and were not built.

## Disks that do not last

A ledger in memory or on an overlay is lost with its container, and three such losses need an operator. So such a node takes no seat, and a cluster of them behaves as one without deputies.

## Answering ahead of clients

A deputy's link is served by the `proofs` thread, which does nothing else on a follower. So a vouch never queues behind a client, even while the protocol's executor rides on a serving thread. It can still wait for a core.

A thread cannot raise its own priority without a privilege. Linux 6.12 lets it ask for a short slice, which should wake it sooner. A thread that woke every 0.4 ms, beside eight busy ones on two cores of a loaded machine, showed no gain:

| Delay of a wake-up in ms, three runs each | p90 | p99 |
| --- | --- | --- |
| As it is | 2.6, 1.3, 0.1 | 4.9, 5.7, 3.0 |
| `sched_setattr` with a slice of 0.1 ms | 2.7, 1.6, 2.6 | 5.8, 4.1, 4.5 |

So it was left out at first. The runs were noisy, and [a quiet machine said otherwise](overload-and-waking.md#short-slices). To make the serving threads nicer was not tried: they would then yield to every other program too.

## The default

`varve init` gives a cluster two deputies on S3, and none in a directory. `up` and the benchmark follow it. A restore takes the setting from its backup.

| Cluster | After every process is killed |
| --- | --- |
| One or two nodes, no cache directories, or caches in memory or in containers' layers | No panel was named, so any new node leads |
| Three or more, on their old disks | One member's ledger speaks at once |
| The same, after a reboot of all three members | 32 s |
| The same, and the three disks are gone | `varve takeover` |

A panel of one deputy for two nodes was not chosen. It would make their fresh reads quick, but the loss of only two disks would need an operator.

Of the cluster tests on MinIO, three failed by the new default. Each killed all of three nodes and started one with an empty disk, which is the last row. They now run with deputies and without, and turn them off before that step.

## A panel's cost in a failover

On MinIO a campaign closed the gate and only then asked for the dismissal, one request more in a row than without a panel. That order matters only to the 32 s wait. A candidate that has its promise before it claims, as it nearly always does, now closes the gate beside its other requests.

It was found in an audit with deputies on an overloaded machine. A campaign took over 1.25 s under a flood of writes, a rival cut it short, and 207 requests were refused in a failover of 2.9 s. One request in about a dozen explains only a part of that.

## In detail, at commit dd5d5e05

### Who serves

The leader draws them by lot from its followers, and every record names them. They hold no data, but with `durability deputies`. Give each node a `--zone`, and the leader and its deputies
span as many zones as they can. Without zones, all three may be in the one that is lost.

The leader and each deputy need a `--cache-dir` that outlives the process and the machine's boot, on a local file system that records when files were made, as ext4, XFS and Btrfs do.
A node takes no seat if that directory is in memory, or in a container's own layer. It cannot tell a volume that goes with its pod or instance, such as an `emptyDir`, from one that lasts.

| When | Then |
| --- | --- |
| A deputy's answer is 5 ms late | The leader asks the store too, and takes the first answer. |
| It has been silent for 0.3 s, or its link closes | The next record names another. Until that is confirmed, the store answers. If the store had already stalled, the same deputy is asked and dialled again. |
| It has been late for as long | Another follower is asked the same questions for 2 s. It takes the seat if the deputy was late for half of that time, and four times as long as itself, unless that would cost a zone. Each follower is tried once a minute at most. |
| A follower would add a zone | It takes the seat of a deputy whose zone has another |
| Too few nodes can serve, or the leader cannot | Records name nobody, so the store answers and any node may take over. |
| The leader hands over or stops cleanly | Its last record names nobody. |

`varve status` has a note while missing seats, or writes with `NOTAFTER`, send fresh reads to the store. `INFO` shows that too, and the deputies' names. The leader counts `varve_vouches`, `varve_late_vouches` and `varve_panels_named`.

### A change of leader

The leader and its deputies are a *panel*. All of them must vouch, so any one can end it. Besides [closing the gate](sealed-epochs.md#a-change-of-leader), a candidate
has one member promise never to vouch for that panel again, and only then finds where the log ends.

```
leader      read ── ask: yes, yes ── value       read ────────────── ask: yes, no ── look: closed ── steps down
candidate                                  claim ── a deputy promises ── finds the end ── start
```

A seat belongs to one process, not to a name or an address. Before it serves, a process locks the file `ledger` in its `--log-dir`, or else its cache directory, and writes its id there.
A later process that gets the lock speaks for it. So a restart of every process needs nobody, as long as one member's directory has survived.

| A later process starts | Then a candidate |
| --- | --- |
| On the same machine and disk, with no reboot | Goes ahead at once |
| After a reboot, on a volume that was moved, or on an image of the disk | Needs such a process for **every** seat, since one disk may be an image of a member that still runs. It asks only itself and the members' old peer addresses. It then closes the gate and waits 32 s. Any member's own answer ends the wait. |
| On a copy of the directory | Gains nothing, since an entry holds only in the file that it was written to |

### Takeover

If no member answers, each node logs this, and `varve status` says it too:

```
no node can take over, because the last leader and all its deputies (node0, node3, node4) are unreachable, have rebooted or have lost their
cache directories. Bring back one that has not rebooted, or else all of them at their addresses. If that cannot be done, run `varve takeover`
```

Until then, the other nodes serve only the past. If the members will not come back soon, run:

```sh
varve takeover --store s3://bucket/prefix
```

It refuses if the log grows within 2 s, and does nothing if the log names no deputies. Otherwise it closes the gate and waits 32 s, and then any node may lead.
In a full store it takes its room from the reserve.

With `durability store`, no acknowledged write is lost, even if the members are in fact alive. Nor do they serve a stale read: a panel vouches only for 30 s after its leader last found the gate open, by the
clock of every member. That takes one clock that has counted the wait. So do not run `takeover` while the machines of **all** members are suspended, unless one of them
reads its host's clock.
