# Shortening a failover

## The problem

A dead leader's lease must run out before another node may lead, and a candidate adds 5% for clock
drift. With a 1 s lease the target was 1.2 s in all, and reads of the past should not notice. Three
measurements were well over it.

| Fault | Longest wait |
| --- | --- |
| `kill -9` at the peak, on one machine | 1.36 to 1.47 s, and 118 to 186 ms for reads of the past |
| A power cut or a pause, on separate machines | 1.8 s |
| The leader cut off from its peers | 3.0 s |

Each had a different cause, and none was the election itself.

## The backlog held up everything else

The nodes' own lag peaked at 1.08 s, so a leader was back in time. But by then every connection that
reads `LATEST` had a second's requests waiting. Each ran 64 of them before the loop polled again, and a
thread has about 100 such connections.

Now a backlogged connection joins a queue (`src/server/connection/backlog_queue.h`), and the loop polls between
one connection's turn and the next.

| 6 nodes, 0.3 of the peak, 12 cores of a busy machine | Longest read of the past, in each run |
| --- | --- |
| Before | 98, 143, 119, 127 ms |
| A queue; out of turn, a connection may run 4 requests | 114, 110 ms |
| **A queue; out of turn, only a connection with 2 KiB of input must join it** | 51, 37 ms |

The first rule cut the p99 from 60 ms to 15 ms but left the longest wait alone. A connection with five
reads of the past joined the queue behind all the long backlogs, and waited a whole round. What matters
is how much a connection has waiting, and not how much it has done.

On an idle 32-core machine, old and new ran alternately:

```
varve bench harrowgate --rows 300000 --documents 3000 --warm-up 2s --length 6s \
    --checkpoint-interval 5s --scan-length 6s --fault kill-leader
```

| 16 nodes at the peak | 7107831 | a77161e |
| --- | --- | --- |
| Reads of the past: p99 | 34, 23, 23 ms | 4.9, 5.4, 6.7 ms |
| Reads of the past: the longest | 1,028, 91, 90 ms | 42, 54, 39 ms |
| A new client's write is acknowledged after | 1.20, 1.21, 1.24 s | 1.25, 1.20, 1.22 s |

So the queue helped reads of the past, and did nothing for the time to resume, though on 6 nodes it had
seemed to. The guess for what remains is the machine itself: 16 nodes and the generator clear 290,000
reads on the same cores. That was not profiled.

## A silent leader was noticed late

A killed process closes its links, so followers turn to the store at once. A power cut closes nothing.
Followers then waited half a lease for a push, and found the records that the leader had created but
never pushed. The wait for a lease runs from reading the last record (F2), so it began half a lease late.
Worse, each record read from the store counted as a push, and put the next look off again.

A follower now looks after eight of the usual gaps between pushes, and no sooner than a sixteenth of the
lease. In the simulator, a busy leader's pause went from 1.58 s to under 1.25 s.

A fixed short wait was rejected on paper. Every gap in a light load would make every follower read the
store twice, and S3 charges for each. The first version also failed its test: the follower had gone to
sleep for half a lease while the log was idle, and slept on when it became busy.

## Complaints waited twice

Followers complained after 1.5 s, and the leader listed the complaints every 1.5 s. They now complain
after 1 s, and a leader that has just lost followers lists every 100 ms for 2 s. The simulated wait is
under 1.5 s.

Two options were not built. Listing often at all times would double an idle cluster's S3 bill.
Complaining much sooner risks deposing a new leader that is only busy sending its backlog.

## A short lease

Commit a77161e ran the peak for 20 minutes on the idle machine, with 16 nodes, 1 million rows and
`--lease 400ms`. There was no false election. The leader was then killed, and writes resumed in 0.52 s.
None of 468 million answers was wrong. This is one run.

That run was also the first long one, and it showed what short ones had hidden: from the 100th second on,
some seconds had a read p99 of 300 to 500 ms. See `main-job-speed.md`.

The default stays at 1 s. A lease must outlast the store's slowest create, and S3's is far slower than a
directory's.

## Single connections waited 6 s

On separate machines, after some losses of a leader, `LATEST` reads on a few connections waited 6.1 to
6.5 s. That is the failover plus 5 s, so the first guess was a lost wake-up that `kMaxLag`, or the shared
cache's 5 s memory of a departed peer, put right. Neither can hold one connection. Waiting reads are
tested again every 50 ms, probes go out every 100 ms unasked, a read fails after 3.5 s, and the cache
serves reads of the past too, which did not wait.

What sets `LATEST` connections apart is their backlog: when the new leader speaks, each sends a second's
replies at once. The machines' tunnels have an MTU of 60,000 and drop packets in a burst. So nodes, MinIO
and the driver were put in network namespaces, joined by a small router that delays packets, and drops
what overflows a queue.

| The longest wait on other nodes, s | Each kill of the leader |
| --- | --- |
| 3 nodes, 20,000 reads a second, no drops | 1.3, 1.2, 1.3 |
| Drops above 40 MB/s and 256 KiB, MTU 9,000 | 2.0, 1.7, 1.7 |
| The same, MTU 60,000 | 4.6, 4.5, 4.5, and twice some connections timed out |

`ss` showed the stalled sockets with nothing unread, up to 660 KB unacknowledged, and `backoff:4`. Varve had
answered. The connections lose their large segments together, time out together, and lose them again. An echo
server that pauses for 1.1 to 1.5 s does the same. The exact 6.1 to 6.5 s was not reproduced, and no socket
was examined on the real machines.

| Echo server, 40 connections: the longest wait, s | 100 MB/s, 256 KiB | 30 MB/s, 512 KiB |
| --- | --- | --- |
| TCP's defaults, two runs | 4.5, 4.7 | 4.6, 3.1 |
| MTU 1,500, and a queue of 256 KiB | | 1.9 |
| `TCP_RTO_MAX_MS` of 1 s | 4.0 | 3.0 |
| **`TCP_RTO_MIN_US` of 50 ms, and `TCP_THIN_LINEAR_TIMEOUTS`** | 1.9 | 2.0 |

Every stream now sets the last pair. The first of them needs Linux 6.15. Capping the segment size was not
built: it would cost packets everywhere, for an MTU that few networks have.

| 3 nodes, both builds side by side: the longest wait in each of three faults | Without | With |
| --- | --- | --- |
| Leader killed, with drops: `LATEST`, s | 2.8, 2.1, 2.0 | 2.5, 1.9, 1.9 |
| The same: reads of the past, ms | 249, 299, 339 | 133, 168, 161 |
| 2% of packets lost for 8 s: reads of rows, ms | 682, 257, 323 | Under 100, 160, 178 |
| The same: writes of rows, ms | 258, 1,056, 352 | 291, 148, 275 |

Neither build showed the 4.5 s waits in that pair of runs, so their cure is shown only on the echo server.
No write failed under loss at 5,000 a second.

## A restarted node took clients too soon

A rolling restart at the peak had waits of 4.7 s. A node answered `PING` as soon as it had loaded a
checkpoint, so clients came back while it still had seconds of the log to replay. It now takes them once it
is within 1 s of the leader. It also does so when it has applied nothing for 1 s, or after 30 s, since a node
with no leader must still serve the past.

| 4 nodes restarted 3 s apart; 14,000 reads and 2,000 writes a second; 6 ms round trips | Before | After |
| --- | --- | --- |
| The longest `LATEST` read, ms | 4,338, 4,424, 4,089 | 154, 150, 111 |
| The longest read of the past, ms | 4,112, 4,228, 3,962 | 19, 18, 11 |
| Failed requests | 923, 939, 806 | 108, 91, 99 |

What still fails was in flight when its connection closed, or was refused a new one. Two smaller changes were measured with this one:

- A finished connection threw input away, for up to 5 s, until its client fell quiet. It now ends its own half
  at once. A follower's exit fell from 0.13 to 0.23 s to 0.05 s or less.
- The leader handed over to the follower that it had heard from last, which could be one that was replaying.
  Probes now say how far their sender has applied.

## Reads of the past still wait for a lost peer

On separate machines they waited 0.5 to 2 s. With all data in each node's cache, nine losses of a leader
or of its store cost them 0.19 s at most, and mostly under 0.1. With caches too small for the data, a power cut
cost 0.23 to 0.58 s, and a leader cut off from the store 0.14 to 0.54 s. So they wait while the shared cache gives
up on the lost node. One run on a busy machine had 1.5 and 3.4 s, which was not explained, and did not recur.

## Waiting for the store at the start

S3's refusals and its outages are both `UNAVAILABLE`, and the log's retries rely on that. So the store
says separately whether its last failure may pass, and a starting node waits only then. That made the time
that a write can sit unread at the client port unbounded, and so longer than its token (W6). A node that is
not serving after 3.5 s therefore closes such connections.

## In detail, at commit dd5d5e05

### A leader that serves too few

A follower that sees the log grow, but has had no reply for 1 s (a step in opening its first link counts as one), dials the nodes that were members in the last
10 minutes. It leaves a complaint in the store that says which of them answered (F5). When half of the nodes complain, the
leader hands over to the first of these that exists:

1. Of the nodes that most are found to reach, the one whose turn was longest ago, unless that was in the last 5 s.
2. One that most may yet reach, and that has had no turn in the last minute.
3. One that most are found to reach, however recent its turn.

If there is none, it stays and logs that. Nodes that are served are presumed to reach those who reach them, and dial
each other only when the leader finds no node of the first kind. A leader whose records are confirmed too late for a lease answers nobody, and is replaced in the same
way. A node whose own complaint took too long for a lease is no candidate. A complaint says how long its writer's requests to the store
take, and all other nodes leave a successor nine times that, so a distant one is not outrun.
