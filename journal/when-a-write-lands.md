# When a write lands: making a deadline bound its effect

## The problem

[A deadline](late-writes.md#notafter) bounded a write's timestamp. Callers took it to bound the moment at which the write can appear, and the manual told them to. The two differ
when [the store stalls](bugs/write-lands-after-its-deadline.md), by 35 s in the test, and when [the cluster's clock stands still](bugs/frozen-leader-outlives-deadline.md).

## A record that is on its way

A request to the store cannot be called back, and a successor keeps any record that it finds. Only the last option was built.

| Option | Verdict |
| --- | --- |
| The client reads at or after its deadline | Helps no other process |
| A later record voids the late one | The leader can die between the two, so every write would need both |
| Refuse fresh reads whenever the log stands still | Ends what deputies are for, with no write in doubt |
| Every fresh read waits for every write with a deadline | Needs no clock, but adds a create to each read under load |
| Hold only the reads of the write's keys | Followers would need the keys before the record |
| **Fresh reads wait for a write once it is overdue** | Costs nothing on a sound store |

So a write counts as acknowledged at its deadline. `DueWrites` dates every proof no later than the judging of the oldest overdue write. Giving no proof at all would starve reads
under a stream of near deadlines. A lease ends at the first deadline. A probe's reply says how far it is held back, or a follower that can read the store would serve `RECENT` throughout.

A write is overdue by the monotonic clock, the wall clock or the store's, whichever says so first. A false alarm only makes reads wait for a record.

## A clock that stood still

| Option | Verdict |
| --- | --- |
| Judge by the wall clock or the store's date | One fast clock would make every write late for good |
| Step the cluster's clock on the store's word | One wrong clock must not move it |
| Rely on the date that the record's own create brings | Reads would be safe, but the write could still land on a newer one that waited beside it |
| **Read the date before judging, and count only what it has gained in the last minute** | One more request |

S3's dates are whole seconds, so a loss of up to 2.5 s can hide. Clients wait 3 s longer for that. The refusal is `OVERLOADED`, since `LATE` settles a write, and says that the cluster's clock has passed its deadline.

## What it cost

Writes' waits in ms, as medians of three alternating runs on 32 cores of an AMD EPYC, with a directory store. Reads did not change. Every write of this load has a deadline.

```sh
varve bench harrowgate --nodes 4 --rows 200000 --documents 500 --rate 0.25 --connections 200 --scans 0 --warm-up 3s --length 10s --checkpoint-interval 3s --store-delay 10ms
```

| `--store-delay` | p50 before | After | p99 before | After |
| --- | --- | --- | --- | --- |
| 0 | 2.9 | 3.3 | 10.0 | 10.1 |
| 10 ms | 28.7 | 43.0 | 39.4 | 54.8 |

One reading of the date is under way at a time, so a write waits for one and a half. The first version took 56 ms at p50 with no delay, and passed every test: when
the answer came at once, it waited 100 ms for a signal that had already been given.

On a store of 1 s, the further request put a document's verdict past its 3.5 s, for every copy. So a node now answers a copy by itself if it finds the token. There the first copy still gets `UNKNOWN`.
