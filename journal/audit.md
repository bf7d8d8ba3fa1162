# The audit

## The problem

The simulator and the fault run were written with the design in view, so they check what its authors
thought of. The audit (`tests/audit`) was written from the customer's requirements and the user docs
alone. Where the product and the docs disagree, it fails, whichever is wrong.

## What it found

It found no lost write, no wrong value and no crash. All of these had passed the other suites.

| Finding | Cause | Change |
| --- | --- | --- |
| `/readyz` stayed at 200 on a follower that refused every `LATEST` read | Readiness went by the lag, which a node that follows the log in the store keeps low | It goes by the time since a leader vouched for the node |
| A follower cut off one way refused `LATEST` after 5.3 s, not 5 | It still heard lulls, and took each as the leader's word | A lull counts for at most 5 s after an answered probe |
| `PIN -2s` got `TOOOLD` under a 3 s retention, in one run of over 20 | A node that restarted during a failover took its last batch for the present as soon as it read the fence | It waits for the new leader's first batch |
| Writes got `LAGGING` and `UNAVAILABLE` where the docs named two other words | Some commands read before they write, and large values are uploaded first | The docs name them |
| A node that starts while the store is down exits | Its probe of the store fails | It waits for an S3 store. With a directory it exits with 1, and the systemd unit restarts it. |

For the second, rewording the promise to "5 s after it last heard from the leader" was the other option.
The answers were right either way. But such a node cannot write, so it should leave the load balancer on time.

## Overload

A flood needs a bottleneck that a few Python clients can fill, so the leader's link to its peers is narrowed.

| Option | Outcome |
| --- | --- |
| Narrow the whole link | Not tried. Replies and store reads would be late through no fault of the node, and checks would need new excuses. |
| Narrow peer traffic both ways, to 24 or 48 Mbit/s | Followers fall behind, and the leader is replaced in 2 to 3 s, so nothing is shed. Used for 1 s, after a handover. |
| Leave the link narrow once its node follows | That node rightly refuses `LATEST`, which says nothing about overload. The link is widened when its node stops leading. |
| Narrow peer traffic inward, to 12 Mbit/s | The leader stays, and writes queue. Chosen. |

No write was lost, reordered, or applied after a refusal. These promises were broken, up to commit 93ae123:

| Finding | Seen |
| --- | --- |
| Flooded nodes acknowledged no write, for up to 27 s. Each kept 1 to 2 MB in its socket to the leader, which was 2 to 4 s of its share. Writes got `UNKNOWN`, `LATEST` got `LAGGING`, and pins expired. | In 5 of 5 runs with 7 or 16 nodes, but not in one with 3. After cfd1a9b, which keeps commits with stale evidence in the window, 1 of 8 runs had it, on two cores. In another, a flooded node acknowledged nothing for 2.9 s. |
| A `RECENT` read behind `LATEST` reads that had timed out got `UNAVAILABLE`, from a sound store | In 3 of those 5, and in that run on two cores |
| A follower with a narrow link gave `UNAVAILABLE` to `DIGEST`, from a sound store | Once, in a trial of the third option |
| When the cluster's clock stepped about 8 s, some seconds after an outage, the writes in flight got `OVERLOADED` at once | In 3 of 5 runs on MinIO, with or without a flood |

Those were [fixed](overload.md). A fresh reading of the docs then added six checks, and ran 14 audits, five of them with scenes
made harsher for the purpose. None lost a write or gave a wrong value. Four failed:

| Finding | Outcome |
| --- | --- |
| After a handover under a flood, the old leader lagged for 5 s, and a pin expired. It showed in an unchanged scene with 3 nodes. | Fixed, by withholding pushes |
| A cut-off follower said `OVERLOADED`, which blames the leader | Fixed: it says `NOLEADER` |
| A healthy node gave `UNAVAILABLE` because a peer's link was narrow | [Fixed](shared-cache.md), except on a node that is still filling its disk |
| With a new leader's link narrow both ways for 8 s, a follower lagged over 5 s | Shortened, but not cured. The docs state it, and that scene is not in the audit. |

One fault of the audit itself remains. `reads-fail-together` counts the time for which a node was paused, which no present
scene combines with it. [Excuses](audit-excuses.md) tells how its deadlines and errors were made strict, and what that found.

## Changes to its checks

Each was read by someone who had not written it.

- **One was wrong to make.** A speed-up for pipelines let `RECENT` reads fail with the writes around them, and
  the docs and the check were both loosened to match. Review caught it. The speed-up now applies only to
  `LATEST` reads, and the check is as it was.
- **One was a false alarm.** A `GETDEL` of an absent key rightly succeeds just after the store stops, since it is
  a read within the lease. The check now excuses only that case.
- **One is looser than the docs.** It accepts `UNAVAILABLE` for any write that looks a key up while the store is
  down, because it cannot tell from outside whether the key was cached.

## In detail, at commit dd5d5e05

### The recording

About 70 clients that move between nodes, and five that stay at each node, record every request and reply
with its times. A string over 48 bytes is kept as its start, length and hash. Nothing is resent unseen: a
second copy is a request of its own. The retention is 3 s, checkpoints come every 0.5 s, and each node has
1 MiB of memory cache and 48 MiB of disk cache.

More clients aim at what a node overlaps, skips or reads ahead. They rest during a flood.

| Client | What it does |
| --- | --- |
| Pipelines | Mix reads of every kind and timestamp with writes of the same keys. One client leaves its replies unread, at times past the retention. |
| A queue | Gets 5,000 keys at a time, is consumed from its head under a pin, and has keys inserted into the gap |
| A ticker | Gives one key 1,500 versions at a time, under a pin |
| One at each node | Reads the queue and the ticker, forwards and in reverse, at the present and on each side of their commits |
| Three lessees | Write keys that expire, renew them or write them again, and read them at any node on each side of their end |
| Two consumers | Follow the change feed from node to node, from the horizon or from a cursor that they leave for longer than the retention |
| A fast scan | Has other scans go on from its cursor, at other timestamps and in either direction |

| Target | Faults |
| --- | --- |
| Any node | Killed, paused, or restarted with an old, damaged or empty cache. Its cache damaged or deleted while it runs. Its wall clock hours out. Frozen with its clocks. |
| Its links to some or all peers | Packets lost one way or both, or answered with resets |
| Its link to the store | The same, on MinIO. In a directory, its mount turns read-only. |
| The cluster | `STEPDOWN`, a rolling restart, every node killed at once, and then one started first with a wrong clock |
| The leader's link to its peers | Narrowed to 12 Mbit/s inward or 24 Mbit/s each way, under a flood. A new leader has the second for 8 s. |
| The store | MinIO killed or paused. A directory that refuses all access. A further node starts meanwhile. |

The flood comes from 18 more clients at three nodes: writers and readers that do not wait for their answers,
pipelines 300 deep, and renewals of a 5 s pin. They offer up to 5 MB/s of writes. It lasts until writes have been
shed and for at least 6 s, then through a `STEPDOWN` and a killed leader, and for 2 s on wide links.

Two followers are paused for 6.5 s with writes waiting. One wakes with live links. The other has reads waiting
too, and wakes with no cache and no peers. It then needs tables that the cluster has replaced, and may have collected.

When a milestone is near, the leader and a follower are paused, and another node is killed and
loses its cache or gets an old one. `CHECKPOINT`s then add roots until those that they knew are deleted. All come back,
and one is made leader.

Faults come singly, where the docs promise an effect, and in overlapping storms. At the end, every node is
killed and loses its cache, and all the data is read back. Last, the store is damaged and read again.

### The verdict

The checker rebuilds the state at every timestamp from the writes that clients sent, and judges each reply
against it. No two writes put the same value, so `HISTORY` and the last scan show whether a write with no
verdict committed, and when.

For each promise it prints how many observations it judged, and how many had a real chance to break it.
It exits with 1 if a promise was broken, if the run could have tested one and did not, or if the machine
was too busy to judge one.

Every `LAGGING`, `NOLEADER`, `OVERLOADED`, `UNKNOWN` and `UNAVAILABLE` needs a fault that
[could have caused it](../tests/audit/promises.md#causes) on that node, at that time.

`test_checker.py` forges a fault into a real record for each check, such as a lost write, a stale read, a
skipped key or a late refusal, and expects that check to catch it. To try the whole audit on a
[planted bug](simulation.md#planted-bugs), give it the build for tests:

```sh
VARVE_PLANTED_BUG=read_trips_over_collection tests/audit/run --binary build/check/varve
```

### On a busy machine

Staleness and expiry compare when one request had not yet left with when another's reply was already in, so
delay can only hide a fault. Expiry allows the 5% by which clocks may differ.

A deadline is extended by 0.1 s. A reply that is later than that is compared with the stalls that the recorder
measured while it was awaited: a thread waiting for a core, a client waking late, or a slow sync of the disk.

| The reply is late by | The report says | The run |
| --- | --- | --- |
| At most 0.25 s, and no more than the stall | *Excused* | Passes |
| Over 0.25 s, and no more than the stall | `MACHINE TOO BUSY` | Fails. Run it again on a quiet machine. |
| More than the stall | `BROKEN` | Fails |

The stall is the time that the worst single thread lost, since threads wait at the same time. Only the client
and its node's serving, protocol and sharing threads count. For a deadline that depends on the log, such as a
failover's, so do the leader's and the store. Niced and background threads, and other nodes, never do.
Of a client's late wakings and the disk's slow syncs, only the longest counts.

The report ends with the longest stall of the run, and warns if it is over 0.25 s. A MinIO that is short of cores
loses more time than any one of its threads does, so a deadline can then show as `BROKEN`.
