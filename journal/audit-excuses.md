# The audit's excuses

## The problem

[The audit](audit.md) extended each deadline by the stalls measured meanwhile. Any thread counted, a niced one too, and
for most deadlines any process. The stalls were added up, with no limit. Most errors needed no cause at all.
Of 18 records forged to show this, the checker passed all. It also passed a build with the planted bug
`read_trips_over_collection`.

## Deadlines

| Option | Outcome |
| --- | --- |
| No excuse | Not tried. One slow sync would be reported as the product's fault. |
| Fail every run that has a stall of over 0.25 s | Runs on four cores have stalls of 0.14 to 0.42 s, and nearly all meet every deadline. A stall that made nothing late proves nothing. |
| The union of all waits of the serving threads | The kernel gives only each thread's total, so waits cannot be placed within a tick. |
| The worst single thread that serves the request, up to 0.25 s | Chosen. One thread's waits cannot overlap. A longer stall fails the run too, under another name. |

A wrong guess was that a thread's total would do for the probes as well. The disk probe syncs 20 times a second, so
on a shared disk its total reached 3.1 s in 13 s. The planted bug was then reported as a busy machine. Now only a probe's
longest stall counts, and no stall explains `UNAVAILABLE`.

## Errors

Each now needs [a fault that could cause it](../tests/audit/promises.md#causes). In the first runs, `LAGGING` came up to 1.44 s
after its fault ended, and `UNAVAILABLE` never did. The limits are 3 s and 1 s. Before, `UNAVAILABLE` had 5 s.

One run showed that 3 s is not always enough. A leader lost S3 for 2 s, and went on waiting for a create until its own
limit of 6 s, apparently on a dead connection. The docs allow such a connection 10 s, so that node has that long.

## The planted bug

A stricter checker was not enough, because no read ever met a collected table.

| Scene | Reads that tripped |
| --- | --- |
| As it was | None in 2 runs |
| A follower is paused for 6.5 s with 8 scans waiting, and its cache is damaged | None in 2 runs. Its peers keep a replaced table on disk for 10 s. |
| It also loses its cache, and wakes with no peers | Some in every run, on a directory and on MinIO. Chosen. |

## What it then found

| Finding | Cause | Change |
| --- | --- | --- |
| A leader that nobody could reach stayed for 12 s, on a slow MinIO | A follower complained only within 1 s of the moment at which it had last found the log's end. With a store that takes 200 to 300 ms, it learns later than that that the log went on. | Any growth since the last reply or complaint counts |
| `SET ... GET` got `UNAVAILABLE` from a sound store, under a flood | Its deadline came while a second attempt was reading | It gets `OVERLOADED` |
| An earlier run ended with promises untested | A complaint stood for 4 s after its node was answered again, and with a new one made a majority | A follower withdraws its complaints after 1 s of replies |

In the simulator, a busy leader that was cut off was still there after 30 s, with store latencies of 200 ms and up. It now goes
within 10 s at 200 and 300 ms. At 400 ms it takes over 10 s, probably because a complaint is dated by a log that is seconds
behind, and so runs out early.

Withdrawing at the first reply was the other option. But a link that lets one reply through every few seconds would
then keep its leader. The leader cannot tell for itself who hears it without a new field in each probe.

The scene that strands followers now waits 1.5 s, so that complaints which were true can take effect first.
`minority-keeps-leader` then rejects any change of leader during it, where the checker used to leave that cut out.
