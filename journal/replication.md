# Replication to 64 nodes

## The problem

Every follower needs every record: 16 MB/s at the main job's peak, or 3.8 MB/s compressed. The leader sent
them all itself, so its bytes and packets grew with the cluster. The goal was that its CPU and outgoing
bytes grow by at most 25% from 16 nodes to 64, with write latency level.

## The options

| Option | How to run it |
| --- | --- |
| Direct, plain | `journal/patches/replication-plain-push.patch`, on commit e36e185. The store gets plain records too. |
| Direct, compressed | `--fan-out 1000` |
| A tree of relays, compressed | The default. [Relays](#relays) describes it. |

On separate 4-core machines, at commit 1c08235, with 25,000 writes a second. The tree ran twice at each
size. These machines are noisy, and were saturated at this load.

| | Nodes | The leader pushes, MB/s | Its cores | Write p50, ms |
| --- | --- | --- | --- | --- |
| Direct, plain | 16 | 235 | | 50 |
| Direct, plain | 64 | 503, which is its link: it collapsed | | |
| Direct, compressed | 64 | 251 | 0.7 | 29 |
| Tree, which needs no relay yet | 4 | 11.6 | 1.0 | 16 to 23 |
| Tree, which needs no relay yet | 16 | 57 | 0.86 | 29 to 32 |
| **Tree** | 64 | 61 to 69 | 0.80 | 23 and 54 |

Offered 120,000 reads a second for each node, the three sizes answered 0.47, 1.87 and 7.2 million, which
is 95% of linear.

**The tree stays, for its bytes**: they grew by 7 to 21%, and direct pushes by 340%. It did not beat direct
compressed pushes on the leader's own CPU there, nor on write latency, and two runs as far apart as 23 and
54 ms do not show that write latency is level. Three later runs at each size, with the shared cache's traffic counted, gave
85 MB/s in all at 16 nodes and 98 at 64. The pushes alone, with the replies to probes, grew by 30%.

One machine shows the cost of packets better, since the kernel's share falls on the sender's thread. Here
all nodes shared 12 cores of a busy machine, with 20,000 reads and 2,000 writes a second in all, and plain
records. Each figure is the range of two to four runs of 6 or 7 s.

| | Nodes | The leader's cores | Its protocol thread | Packets a second, in + out | MB/s | Write p50, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Either | 16 | 0.52 to 0.64 | 0.25 to 0.32 | 10,000 | 19 to 20 | 7.0 to 7.2 |
| Direct, probing every 10 ms | 64 | 0.73 to 0.78 | 0.62 to 0.67 | 34,000 to 36,000 | 82 | 7.1 to 7.5 |
| Tree, probing every 10 ms | 64 | 0.49 to 0.53 | 0.38 to 0.41 | 19,000 to 20,000 | 20 | 7.9 to 8.7 |
| **Tree, probing every 25 ms** | 64 | 0.42 to 0.44 | 0.32 to 0.33 | 13,000 to 14,000 | 20 | 8.3 to 8.6 |

The leader's whole CPU falls with size partly because it serves a smaller share of the clients. Its
protocol thread is the fairer figure. Probing less often cost `LATEST` about 0.3 ms at the median.

## Choices within the tree

**A fan-out of 15, and two levels.** The main job's 16 nodes then have no relay and no extra hop, the
leader's work is the same at every larger size, and 256 nodes need 16 children for each relay. Beyond that,
relays take more children. A fan-out of 4 at 16 nodes [gained nothing](separate-machines.md#the-peak-from-1-s-to-50-ms).

**Probes and writes stay direct.** The first plan was for a relay to answer its children's probes. But
followers already space their probes by the size of the cluster, and writes now wait for the same turn and
share the packet. With 2.5 ms added to each link and probes alone, the leader received 17,600 packets a
second from 16 nodes and 17,000 from 64 (one run each; the larger had less load, and filled its cores). So
there was no growth to remove, and relayed probes were not built. They would cost a second round trip, to
save a wait of at most 3.2 ms. [Lulls](latest-reads.md) then removed most probes, and they do travel
through the tree. The direct link also keeps complaints, the roster and failover as they were.

**A relay keeps nothing and promises nothing.** A record is checked by its checksum and position wherever
it comes from, and only the leader vouches for freshness. So a relay can cost time but not an answer.

**A child judges its relay by the leader's replies**, and not by silence. A reply names the newest record.
If the leader is what is slow, no reply runs ahead, and the children stay put instead of all falling on it
at once. A child with a write outstanding probes every 15 ms for this. One with no `LATEST` reads or writes
probes every 100 ms, so it takes that much longer to notice.

With 12 nodes, `--fan-out 3` and 2.5 ms added, a relay was paused for 1 s. The longest wait on any other
node was 49 ms in one run and 48 in another. The 25 ms of patience does raise false alarms: on the noisy
machines, two nodes that were looked at had left a relay once and twice in 50 s with no fault. Each such
move costs the leader one more follower's pushes until it names a relay again.

**The leader keeps only 32 MiB for followers that lack records.** Enough for a new node's whole replay
would let 48 new nodes ask its one link for about 5 GB.

## What did not help

Sending a lull at once, and not at the end of the leader's turn, made no difference that two pairs of runs
could show. It was taken out.

## How it is checked

Half the simulator's seeds draw a fan-out of 1 to 3, and half compress records. In 20,000 fresh seeds none
failed, 6,111 had a follower fed by a relay, and 1,209 had one give up a late relay. The run of 256 nodes
passes. `VARVE_FAN_OUT=2 tests/faults/run --nodes 5` puts relays into the unchanged fault run, which passes.

## In detail, at commit dd5d5e05

### Relays

```
                 leader           every follower also has its own link to the leader,
           ┌───────┼───────┐      for probes and writes, and one for proofs
         relay   relay   relay    at most --fan-out of them, 15 by default
         ┌─┴─┐   ┌─┴─┐   ┌─┴─┐
         ○   ○   ○   ○   ○   ○    the rest, spread evenly
```

At that default, 16 nodes have no relay until the leader's link fills, or its pushes pass 400 MiB/s. It then feeds only
the square root of its followers, and at least four. It feeds more again once the log's rate has halved, or after 10 minutes, or after 3 s if only slow probes suggested a full link.
A relay passes a message on before it decodes the record.

With `--zone`, a relay feeds only its own zone. In each zone but its own, the leader feeds one follower in eight.

| When | Then |
| --- | --- |
| The leader names a relay | The follower changes over once that relay has sent it a record, and it has all the earlier ones |
| The relay's link closes, or it skips a record that the child lacks | The child asks the leader for what it lacks, at once |
| A probe's reply names a record that the relay does not send in time | The same, and within a second or so the leader names another relay. A relay has 25 ms and two round trips, or 2 s while the leader's own pushes are queueing. |
| A follower lacks records | It gets them from the leader's last 32 MiB, and older ones from the store. Meanwhile it keeps the newest pushes, in 64 MiB and what room its ingest has left. If it is losing ground, it jumps to the next checkpoint. |
| The leader changes | Every follower dials the new one, which builds a new tree |
