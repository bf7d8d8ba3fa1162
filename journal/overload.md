# Overload

Between real machines, 1.5 times the peak filled the leader's link. Commits fell below those of the peak, half
the writes failed, and many of those got `UNKNOWN`.

## Reproducing it

Six nodes, MinIO and the benchmark shared six cores of a busy machine, with old and new builds side by side.
The leader was in its own network namespace, behind `tbf rate 40mbit burst 64kb latency 50ms`. That carries
about 4,400 writes a second beside 5,000 reads. The new build also has other changes of the same day.

Queues were bounded only in bytes, and three of them grew to seconds:

| Queue | Effect |
| --- | --- |
| Commits waiting to be judged | They were judged just before their deadline, with 600 ms left for a verdict that took longer. So the link carried writes whose clients got `UNKNOWN`. |
| Pushes to followers | The log's creates ran ahead of them. Replies to probes wait in the same stream, so `LATEST` reads took seconds. |
| The link itself | The leader lost the lead in all six runs. |

## The signal

| Option | Verdict |
| --- | --- |
| Time to a verdict, against a fixed target | Not built. A store slower than the target would shrink the window to nothing. |
| The same, against its recent minimum | Not built. Under lasting overload the minimum rises, and after a store slows it is too low. |
| The leader's queue alone | Not built. It misses the pushes, and each refusal is logged and pushed over the full link. |
| **A commit's timestamp, less the node's estimate of the cluster's clock when it sent it** | It covers the way up and the leader's queue. The estimate comes behind the pushes, so it covers those too. The store's latency is not in it. |

Each node sizes a window from that by Little's law, and keeps the rest of its commits. Commits that wait for the
leader's lookup, and their connection's later ones, take no room in it (W3). When they did, one connection's cold
lookups held up the node's other writes for 2.4 s. The scenario `ColdLookups` checks this.

## Whom to refuse

A bulk writer and an overloading crowd both keep a queue standing, so delay cannot tell them apart. Depth can:
the first fills its pipeline at once, and the second goes deeper the longer it waits. Only those extra writes
are shed. A connection that sends over about 2,500 a second counts as bulk, and is only slowed.

## Results

Three runs of 10 s each. Waits are in milliseconds.

| Offered | Build | Commits a second | `LATEST` p50 | `LATEST` p99 | Writes' p50 | `UNKNOWN` | Changes of leader |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6,500 | Old | 2,976, 4,871, 3,713 | 1,114 to 1,933 | Failed | 2,048 to 2,523 | 1,729 to 28,681 | 1 |
| 6,500 | New | 4,332, 4,574, 4,364 | 100 to 133 | 463 to 696 | 672 to 885 | 0 | 0 |
| 13,000 | Old | 2,839, 3,603, 1,818 | 1,704 to 2,425 | Failed | Failed | 59,472 to 74,565 | 1 |
| 13,000 | New | 4,561, 4,720, 4,557 | 152 to 156 | 688 to 1,008 | Refused | 0 | 0 |

Only the first leader's link was narrow, which flatters the old build.

| Other loads | Old | New |
| --- | --- | --- |
| A leader short of CPU, 12,000 offered: commits a second | 9,746, 6,654, 7,491 | 7,663, 6,753, 7,488 |
| The same: `LATEST` p99 | 827, 3,899, 3,310 | 393, 401, 393 |
| The same: `UNKNOWN` | 0, 11,516, 3,273 | 0 |
| A store 400 ms away, 20,000 offered, one run: commits a second, writes' p50 | 12,851, 2,458 | 11,379, 688 |
| The store paused for 2 s, 3,200 offered on the narrow link, one run: failed writes | Over 9,000 | 0, and 125 reads |
| 600,000 rows by `redis-cli --pipe` to a follower, no limit: seconds | 3.1, 3.1, 2.1 | 3.1, 3.1, 2.6 |
| The same to the leader | 2.1, 2.2, 2.0 | 2.7, 2.4, 2.3 |
| The same by `varve import` | 2.9, 2.8, 2.7 | 2.9, 2.9, 2.8 |

No bulk writer was refused. Why the pipe to the leader is slower was not found.

## Wrong guesses

- **That a failover's backlog only shrinks.** One node's can grow while another's drains, and 205 of 5,000
  writes were refused. A stall now excuses delays as long as itself.
- **That the leader's own clients needed nothing.** Their verdicts skip the pushes' queue, so a bulk writer there
  took the whole link, and followers backed off for it. Of 1,000 other writes a second, 3,236 failed in 12 s,
  against 24 with no window. Followers now report how late their probes are, the leader's window goes by the
  majority, and none failed.
- **A queue of 50 ms, and shedding after 1 s.** It gave a `LATEST` p50 of 78 and writes' of 356 at 6,000 offered.
  But real machines had slow spells of 3 s at a load that they could carry, so it is 100 ms and 4 s. The price is
  that the first writes of an overload wait up to 3 s, and do again if shedding lapses for a second.

## A link that narrows under a flood

The audit floods three of seven nodes with 4 KB writes, and narrows the leader's link to its peers. Two relays
feed the rest. The window above did not hold, for five reasons:

| Cause | Fix |
| --- | --- |
| It starts unlimited, learns only from verdicts, and a write that times out makes room. Sockets held 1 to 2 MB. | The link window: what was carried in the last 300 ms, plus 64 KiB. Only replies to probes make room. |
| Commits that wait for the leader's lookup take no room (W3), and at first that included any with stale evidence. | Only those whose own lookup failed are exempt, and the link window counts them all. |
| Once waits reach 2.9 s, the oldest write is always sent too late, so the link carries only refusals. | While writes miss their deadlines, one with less than twice the time to be judged is passed over. |
| Followers left relays that were late only because the leader's link was full, which tripled the pushes. | A reply says whether the leader's sockets are backed up, and a relay then has 2 s. |
| A relayed follower read the records from the store, saw no delay, and kept writing. | Only pushed records make room in the link window. |

One run of each, on six shared cores. The old runs were on eleven.

| Link | Build | Flood committed, MB/s | Worst lag | Otherwise |
| --- | --- | --- | --- | --- |
| 12 Mbit/s in | Old | 0 after 3 s | 6.7 s | 400 to 600 `UNKNOWN` a second, `LAGGING`, a pin lost |
| 12 Mbit/s in | New | 0.4 to 1.3 with a fault run on the same cores | 0.8 s | No `UNKNOWN`. Renewals took up to 1.1 s. |
| 24 Mbit/s both ways, which carries 1.5 MB/s | Old | 2 to 3, by way of the store | 3 s | Deposed every 3 s |
| The same | New | 0.9 to 1.5 | 1.5 s | Not deposed in 12 s |

Tried and taken out:

- **Ignoring the complaints of followers that still hear the leader.** The leader stayed for 8 s, but the lag reached 6 s.
- **Holding the room of the leader's own commits for as long as pushes queue.** Its writers nearly stopped.
- **Telling relayed followers the delay that direct ones report.** It comes 100 ms after they have left their relays.
- **Passing over late writes whenever the node sheds.** It refused a bulk writer that would have been in time.

## Flooded followers stalled together

The audit still failed in 2 of 8 runs, four at a time on 16 cores. A follower acknowledged no write for 2.3 to 4.6 s.
`ss -ti` on every node, a few times a second, showed three causes.

| Cause | Fix |
| --- | --- |
| Late writes were passed over only while the node shed. Verdicts on a narrow link come in batches, and a gap between them counts as a stall, which puts off shedding. So from 2.9 s on the link carried only refusals. | They are passed over whether or not it sheds. The time to allow is the lesser of two round trips' times, so one stall does not count. |
| The pushes' acknowledgements queued for 130 ms, while BBR went by a round trip of 10 µs. Its window fell from 167 packets to 36 with no loss, and 1 to 3 MB of pushes waited unsent. | A link that carries the log uses Reno while its round trips queue. |
| The leader asked several peers for 1 to 2 MB each, for compactions and large values. That overflowed the link's queue, and followers lost whole windows. The answers came after the leader had gone to the store. | It compacts from its own disk and the store. While probes queue, other large pieces come from the store too. |

Each row is floods of 6 s, from a copy of the audit that plays little else, with four or six clusters on 16 cores.
The gap is the longest that a node acknowledged no write, and the audit allows 2 s.

| Build | Floods | Worst gap, s | Gaps of 2 s or more | Slowest renewal, s |
| --- | --- | --- | --- | --- |
| Old, in the whole audit | 9 | 4.6 | 2 | 1.3 |
| Reno on the log's links | 8 | 2.8 | 4 | 1.6 |
| Reno on all peer links | 8 | 2.4 | 1 | 1.1 |
| Passing over | 8 | 2.8 | 1 | 1.2 |
| Passing over, and Reno on the log's links | 8 | 1.6 | 0 | 1.6 |
| Passing over, and Reno on all | 8 | 2.1 | 1 | 0.9 |
| **All three fixes** | 24 | 0.95 | 0 | 0.75 |
| 24 Mbit/s both ways: old | 8 | 4.3 | 5 | 1.5 |
| The same: **all three** | 8 | 1.2 | 0 | 0.5 |

The whole audit then passed 25 times in 25: 12 on a directory, 8 on MinIO, and 5 on two to four cores. The worst gap was 0.86 s.

Reno all the time is too dear. This is one stream of 8 MB/s through a tunnel that loses 2% of packets each way, for 8 s.
Each cell has the MB/s carried, and the p99 of the delay in milliseconds.

| MTU, round trip | BBR | Reno | **Reno only in a queue** |
| --- | --- | --- | --- |
| 1,500, 1 ms | 8.0, 115 | 7.4, 659 | 8.0, 128 |
| 1,500, 6 ms | 8.0, 18 | 1.6, 6,375 | 8.0, 18 |
| 60,000, 6 ms | 8.0, 12 | 8.0, 18 | 8.0, 12 |

A link that both queues and loses packets at random gets Reno's rate. That was not measured.

Wrong guesses, and what was taken out:

- **That BBR was the whole cause.** With Reno alone the gaps still reached 2.8 s.
- **Passing over every write with less than the usual time left.** It refused a bulk writer that had 936 ms left,
  while the leader's queue was draining. Until some write has missed, one with 300 ms left is always sent.
- **Resting the leader's window once it is under one commit.** One commit at a time can still outrun the pushes.
  But the queue then swung between nothing and 1.3 s, and in the simulator followers' commits fell to 577 in one second.
  Growing the window slowly did not cure that, and the audit needs neither.

A review found two faults in passing over. The two times were taken from either side of a round's start, and one stall
could lengthen both: a pipeline 1,700 deep had 420 writes refused after a stall of 300 ms, and now has none. And writes
were passed over with no younger one to send, so a node whose uploads were slow could refuse them all for as long as they
kept coming. Passing over still has a price once waits near 2.9 s. After a stall of 1 s, a pipeline 1,400 deep has 258
writes refused, against 56 with no passing over and 734 before these fixes.

One trial also shed the write of a client that waits for its answers. Its transaction had timed out with `UNKNOWN`, and
still counted toward the depth of its pipeline. Such a write no longer makes the next one surplus.

Still open: a leader whose link is narrow both ways from the moment that it takes over a flood can be deposed 1 to 1.5 s
later. That happened in 1 of the 25 audits, against 5 of 8 before, and breaks no check. The likely cause is that it
pushes the backlog to every follower, having no relays yet.

## A follower on a narrow link

After a `STEPDOWN` under a flood, the old leader's link was still narrow, and it did not become current with the new
one for up to 6 s. Its reads got `LAGGING`, and a pin expired. The new leader's socket to it held 1.3 to 1.6 MB, with
up to 5 MB more behind that, and the replies to its probes came last. It had those records already, from the store.

| Cause | Fix |
| --- | --- |
| The new leader commits every node's held writes at once. The old leader connected 100 to 300 ms later, and was sent 2.4 to 5.4 MB ahead of its first reply. | A follower that connects is sent pieces, each once its link is clear, less what its probes say it has. |
| The others' writes outran its link. One slow follower slows no writer (W7), so the queue only grew. | Pushes are withheld from a follower whose link stays full while most do not. It catches up by the same pieces. |

A reply that comes ahead of its records sends the follower to the store. One that cannot read the store is still pushed
every record that the leader has kept. A relay may now skip records, so a child that lacks one goes back to the leader.

Floods from a copy of the audit that plays nothing else, on three nodes. The lag is the worst `leader_lag_ms` of any node
before the leader is killed, and includes the second in which the heir's own link is narrow.

| Build | Floods | Worst lag in each, s |
| --- | --- | --- |
| Old | 2 | 5.5, 6.1 |
| Withholding alone, and then sending all that is owed | 10 | 1.6 to 6.1 |
| **Withholding, and pieces** | 6 | 1.1 to 2.0 |

Wrong guesses:

- **That the old leader resent megabytes of its own commits.** Its socket to the new leader never held 64 KiB.
- **That the queue grew only by steady pushes.** Most of it was there before the first probe.

The whole audit then ran 12 times: six on three nodes, and six on seven with relays, two of those on MinIO. No promise
was broken, and the worst lag in a flood was 2.5 s. One run failed for testing too little. A follower was cut off 2 s
after another's cut had ended, the leader counted two complaints and handed over, and so the scene did not count.
Seven floods in a row on three nodes also passed, with a worst lag of 3.1 s.

That left a heir whose own link stays narrow both ways. Over 8 s on seven nodes, the worst lag in four floods was 3.6 to
5.9 s, against 5.8 to 7.5 s before, and reads got `LAGGING` when the heir was then killed. Most links are full, so
nothing is withheld. Withholding also from any follower whose probes are 750 ms late, and sending pieces to one that
leaves its relay, gave 2.0 to 6.0 s and starved writers in the `NarrowLink` scenarios, so it was taken out.
[A side link](bugs/narrow-new-leader.md) cured it.

Still open:

- **The reply to a `STEPDOWN` under such a flood** took up to 7 s, though the heir led within 10 ms. It waits for the
  heir's first cut. The heir was five checkpoints behind and slow to pick them up, probably because it warmed them from
  the old leader over the narrow link.

A review looked for false alarms. One of two followers was behind a delay line that lost 2% of packets each way, with
4 MB/s of pushes and a local directory as the store. Each cell is one run of 20 s: the share of the time in which that
follower read the store, and the p99 of its `LATEST` reads.

| The leader's TCP, and the round trip | Old | Withholding, and pieces |
| --- | --- | --- |
| BBR, 2 ms | 0%, 64 ms | Under 1%, 64 ms |
| BBR, 5 ms | 0%, 75 ms | 2%, for 0.2 s at most, 74 ms |
| Cubic, 2 ms, which carries 3 MB/s | 87%, and reads failed | 62%, 213 ms |
| Cubic, 5 ms, which carries 1.7 MB/s | 100%, and reads failed | 86%, 392 ms |

## Busy, or out of reach

A follower that the leader could not hear, or whose store had stopped, kept its link, and so refused held writes with
`OVERLOADED`. It now says `NOLEADER` unless it has been current with a leaseholder in the last 1.5 s. Going by verdicts
was not built: a leader that holds writers for its checkpoints gives none for 2.9 s, and that is overload.

## The leader's share

On real machines, a new leader with a nearly full link refused all its own clients' writes for 2.5 s, while
followers' writes committed. Its verdicts skip the pushes' queue, so it shrinks its window many times in one of a
follower's round trips, down to one commit.

| Option | Verdict |
| --- | --- |
| A floor in bytes | Not built. With a store 1 ms away, 32 KiB is 32 MB/s, so a bulk writer would take a narrow link again. |
| Shrinking at a follower's pace | Not built. A bulk writer on the leader would keep the queue long for longer. |
| **Each byte that followers forward earns the leader one over their number** | It may spend that whatever its window says, and save up 32 KiB. If followers are starved it earns nothing. |

In the simulator, with two of six followers flooding a narrow link and a bulk writer on the leader, these are the
commits in each of six seconds, after the first two. It has not been run on real machines.

| Build | The leader's own | Followers' |
| --- | --- | --- |
| Old | 42 to 158 | 1,126 to 2,290 |
| New | 347 to 517 | 1,330 to 1,856 |

## A step of the cluster's clock

After a store pause of 7.5 s, the new leader's clock was that far behind, and stepped once it had heard from the
nodes (F7). Deadlines were in cluster time, so every write on its way got `OVERLOADED` at once. Three of four
audits on MinIO failed on it.

| Option | Verdict |
| --- | --- |
| Sending a write again if it was refused as late, and still has time | Not built. Its connection's later writes may have committed meanwhile (W5). |
| **Deadlines on the steady clock** | A write has the time that it would have had with no step. |

A node sends to an epoch only after it has a reading of that leader's clock. The reading carries what the clock had
gained, so it gives the same steady time before a step as after. A cold start's step comes before any reading. An
older node's deadline would never pass, so the peer protocol has a new version.

## A backlog of reads

Each read's time ran from its own turn. With the store paused, 12 pipelined reads took 42 s to fail. Timing them
from their arrival would fail a long healthy pipeline, so they share an allowance that only failures use. The 12
now take 4.5 s, and 20,000 take 4.8 s. Once it is spent, reads start no fetch, since thousands of abandoned gets
would keep a slow store down. Catching up has an allowance of its own: with one for both, `RECENT` reads got
`UNAVAILABLE` from a sound store after `LATEST` reads had lagged.

A client that sent 63,400 writes during a stall and closed had 4,196 committed, before and after: the first reply
resets the socket, and the rest are dropped. That was left as it is.

## In detail, at commit dd5d5e05

### Send, hold or refuse

`WriteGate::Decide` rules on a node's oldest held commit, by the first rung that applies. A commit that arrives while
the node has 64 MiB of writes is refused. Other commands, such as a pin's renewal, are neither held nor refused here.

| The commit | Ruling |
| --- | --- |
| Has waited until the leader would refuse it | Refuse |
| Deepens its connection's pipeline, and the overload has lasted | Refuse |
| Would probably be late, while a newer one would not | Pass over. It is refused when its time is up, unless the overload ends first. |
| Fits in the write window, and on a follower in the link window | Send |
| Is the leader's own, and fits in the leader's share | Send |
| Any other | Hold |

### Mechanisms

Their constants are in `src/flow`, and the simulator varies them.

| Mechanism | What it does |
| --- | --- |
| The write window, on every node | Limits the bytes of undecided commits, so that they queue for about 100 ms in all, to be judged and to be pushed. The store's latency does not count. A follower's commit keeps its room until its record is pushed, and while there is a queue the follower spreads its commits evenly. The leader's own commits count the delay of its pushes to most followers, and how long those links have been full. The leader may also send a quarter more than the average follower. Commits that wait for the leader's lookup take no room (W3). |
| The link window, on a follower | Limits the bytes on their way to the leader to what the link, and the pushes coming back, lately carried. Only a probe's reply makes room, so probes and pin renewals never have a long queue ahead. |
| Gathering, on a follower | Leaves a 32nd of the last commit's time, and at most 4 ms, between two packets of commands, so that the leader wakes less often. |
| The flight window, on the leader | Limits the bytes of batches on their way to the store, so that they queue on a narrow link for about 250 ms and nobody stands for election. Other commits wait to be judged, where the write window sees them. It starts each epoch at 512 KiB, and doubles with each quick round trip of full batches, up to 16 records of 4 MiB. The store's latency does not count. Its constants are in `src/sequencer/flight_window.cc`. |
| Withheld pushes, on the leader | A follower whose link has been full for 100 ms, while most are not, is pushed no new records, so its probes' replies have no long queue ahead. It reads the store. Whenever its link is clear it is sent a piece of what it still lacks, from 128 KiB and doubling, until it has everything. A follower that has just connected catches up in the same way. |
| Shedding | When waits stay long and do not shrink, refuses the writes that deepen a connection's pipeline. A connection that waits for its answers is slowed instead. |
| The leader's throttle | [Slows and then holds](compaction.md#heavy-writes) writers that outrun the checkpoints |

## What a writer sees, in full

When the cluster is offered more writes than it can commit, it keeps committing what it can. Each node sends
the leader only as many as are judged within about 100 ms, and the rest wait in the node. A distant store does
not count as a delay. A follower also has no more on its way than its link to the leader, and the pushes
coming back, carried in the last 300 ms, plus 64 KiB. So a narrow link does not fill with writes. The leader's
own clients may always send as much as the average follower does.

| Request | While waits grow |
| --- | --- |
| Reads, pins and other administration | Do not wait behind the writes in the node |
| Writes from a connection that waits for its answers, at any fixed depth of pipeline | Are slowed |
| Writes from a connection that has had 256 unanswered within 100 ms, as `redis-cli --pipe` does | Are slowed, until it next has none unanswered |
| Writes that make a connection's pipeline deeper, when its oldest write is already 100 ms old | Get `OVERLOADED` after 100 ms, once the node sheds |
| A write that is still unsent after 2.9 s, or that the leader reaches later than that | Gets `OVERLOADED` |
| The unsent one, if the leader changed or the link broke meanwhile and no verdict has come since, or its node has not been current with a leader for 1.5 s | Gets `NOLEADER` instead, within 3.6 s |
| A write that was sent, and has no verdict after 3.5 s | Gets `UNKNOWN` |

A node starts to shed when writes have been queueing longer than 300 ms for 4 s, or their wait reaches 2 s,
and it is not shrinking. The length of a recent failover or stall is added to the 300 ms and the 2 s, so its
backlog is served. It stops as soon as writes no longer wait. `varve_shed_writes` counts these refusals.

Whether or not it sheds, a node keeps back a write that has too little of its 2.9 s left to reach the leader, if it
has a younger one to send. That write is refused when its time is up, unless the waits end first and no later
write of its connection has been sent. Too little is the usual time to be judged,
up to 0.3 s. For 1 s after any write was late or kept back, it is twice that time, up to 1 s.

Reads and pins still share the link with the writes that were sent. On a full link they can take about a second.
When a new leader takes over a flood, and its link or a follower's is narrow, they can take 2 to 3 s. A follower
whose probes are 0.75 s late stays current by reading the log from the store. A follower whose
own link is too narrow for the others' writes reads them from the store, and slows nobody, while most links are not full.
