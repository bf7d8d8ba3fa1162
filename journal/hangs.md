# Things that hang

## The problem

An audit hung the leader's cache disk. Compaction waited for a read, flushes waited for compaction, and
every node's writes waited for flushes, with `/readyz` passing and nothing logged. It also filled the
pipe on standard error, and nobody was elected. Each was a wait without a bound on something that the
cluster does not need.

## Output

| Option | Why not |
| --- | --- |
| `O_NONBLOCK` on standard error | The flag is shared with whoever else holds the pipe or terminal, and does nothing for a file on a hung disk. |
| spdlog's asynchronous logger, as it comes | Its pool waits for its thread when the process exits, and an abort loses the queue. |
| The same, never destroyed, and drained only while it moves | Chosen. |

The queue holds 1,024 lines and drops the oldest, so last words always get in. `std::terminate` needed a
handler, since the standard one writes to standard error itself. `varve up` had both faults in its own
messages: a full pipe made it deaf to signals, and a closed one killed it, and its nodes with it. The
other commands still block, because their output is their result.

The price is that SIGKILL or a segmentation fault loses the lines that are still queued.

## The cache's disk

| Option | Why not |
| --- | --- |
| A deadline on each read | Every read pays it, and each leaves a job queued behind the hung workers. |
| That, and a trial read every few seconds | Trials gather without bound, and a client pays for each. |
| Set the disk aside while any read is overdue, and for 5 s more | Chosen. The overdue read is the trial. |

Without the 5 s, a disk that answers every read just too late would delay nearly all of them. Late
writes only stop the filling, because a disk that is behind with writes may still read well. A disk that
is set aside reports no budget. Otherwise each pickup would wait its 3 s for copies that cannot land.

Reads that the page cache can answer never wait, so they go on meanwhile. [The 3 TB](three-terabytes.md#the-run-on-a-machine-of-its-own) showed what it cost to stop those too.

Opening and closing the cache run on other threads, and are left behind after 3 s. A thread that the
kernel holds uninterruptibly still keeps the process from being reaped, though its ports are closed.

## A leader that cannot checkpoint

| Option | Why not |
| --- | --- |
| Ping each worker thread | Misses a job that waits for ever on a live thread, and uploads that fail on this node alone. |
| Hand over when the checkpoint is old | Restarts a long flush for ever, and circles when the store is at fault. |
| Let each node try once | 256 handovers in a cluster of 256. |
| Hand over after 20 s with no upload and no checkpoint; a successor waits ten times as long as the stall that it inherits | Chosen. |

One node cannot tell a fault of its own from a common one, so the first handover is the experiment. If
no node can store tables while the log still works, leadership moves after 20 s, about 4 minutes and
about 40. Time in which the log stands still is not counted, so a store that is down moves nothing.

Counting uploads as the end of a stall was a wrong first thought: when only manifests fail, each new leader
uploads its tables and would start again at 20 s. Only a committed checkpoint ends it.

A follower whose pickup hangs logs that after 20 s. Its answers stay right, and once its ingest is full
it lags and fails `/readyz`. If it is elected before that, it hands over after 20 s.
