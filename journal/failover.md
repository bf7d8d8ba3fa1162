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

Now a backlogged connection joins a queue (`src/server/backlog_queue.h`), and the loop polls between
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
