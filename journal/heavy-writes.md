# Heavy writes on a distant store

## The problem

Of 100,000 writes a second on a store 30 ms away, about 83,000 committed, and 5,000 were conflicts. The rest failed. The suspect was the flush, which is one stream.

[A patch](patches/heavy-writes-trace.patch) times each stage, and its `trial.py` runs this on a `blob_server --delay-ms 30 --tail 4 --connection-mb-s 90`, with the delay on throughout and the disk caches in memory:

```
varve bench harrowgate --store s3://b/r --seed 7 --rows 4000000 --documents 0 --document-share 0 --scans 0 --reads 4000 --writes 100000 \
  --retention 10s --warm-up 10s --length 35s --node-threads 2 --nodes 4 --cache-disk 8GiB
```

**Every figure here is one run,** on a machine of 32 cores that ran a second cluster too. No answer was wrong in the runs that ended.

## The trace

Ingest grows by about 80 MB a second, so a generation fills in 3.3 s. The leader began to throttle 2.4 s after a cut, and a follower stopped applying the log after 5 s.

| Stage | Median, worst | |
| --- | --- | --- |
| Building and uploading a flush | 1.4 to 2.0 s, 2.2 | |
| Waiting behind a compaction's commit | 0, 1.9 s | That commit takes up to 3.8 s, of which 3 are the leader's wait for its own disk |
| The flush's commit | 0.5 s, 0.8 | |
| A follower's wait for its disk | **3 s, its limit, in most pickups** | Its ingest reached 640 MiB, which was all that it may hold |

So the flush is quick enough. What overran was waiting, above all for caches to warm.

## The changes

1. **A pickup stops warming when ingest is short of room:** past half of the room beyond one generation, or a quarter on the leader. The copies go on, and reads of what is missing go to its home meanwhile.
2. **Ingest may hold 896 MiB,** and not 640. The throttle then begins 4 s after a cut. It costs up to 256 MiB on each node, and only while writes outrun flushes. The peak memory of a full load was not measured again.
3. **Records hold up to 4 MiB.** With 1 MiB this load needs 72 a second, and writes queue for the sixteen in flight.

| | Before | Records alone | All three | All three, with a deeper loader |
| --- | --- | --- | --- | --- |
| Commits a second | 89,800 | 88,500 | **92,800** | 83,400 |
| Failed requests | 68,000 | 147,000 | **0** | 347,000 |
| Time throttled | 2% | 5% | 0 | 0 |
| The most ingest on a follower, of its limit | 100% | 100% | 71% | 68% |
| Writes' p50, ms | 422 | 352 | 340 | 332 |
| `LATEST` p99, ms | 156 | 139 | 82 | 240 |
| Loading, s | 41 | 36 | 36 | 23 |

The last column differs only in its load, so it is a second run of the same design, **and it failed more than any.** Nothing throttled it. Late in it the cluster beside it began 100,000 writes a second too, so it may have lacked CPU. That was not shown.

That cluster had 40 million rows on six nodes that own ranges, for 80 s. Of every fourth second, one in twenty had failures (5,788), and the mean was 97,000 commits. Its final check was cut short.

**Level for 15 minutes was not shown.** In 35 s the tables grew from 1.3 to 2.0 GB, and more slowly at the end. Flushes wrote 26 MB a second, and compaction 48.

## What did not help

An earlier set of runs had records of 1 MiB, 5 million rows, and a host that withheld more CPU. All committed only 52,000 to 70,000, with the throttle at 2% or less, so something else bound them. It was not traced.

| Commits a second, in thousands | Four nodes that hold all | Six that own ranges | A follower's most ingest, MiB (four nodes) |
| --- | --- | --- | --- |
| As it was | 53 | 54 | 616 |
| Warming ends under pressure | 54 | | 477 |
| 1 GiB of ingest | 63 | 66 | 729 |
| Warming ends, copies paced for 1.5 s and not 5, and 32 uploads at once and not 8 | 52 | 57 | 473 |
| That, with 1 GiB | 63 | 68 | 653 |
| That, with generations of 512 MiB and 2 GiB of ingest | 67 | 70 | 980 |

| Option | Verdict |
| --- | --- |
| A quicker pace for copies, and more uploads | No gain. Followers still waited their 3 s. |
| Larger generations | The best there, but each node would need 1.4 GiB more, and the main job would use some of it |
| Flushes in parts | Not built. It could save under 1 s of the flush's 1.5. |
| Wrong guess: the log alone was the limit | It ran at 72 records a second in several trials, which looked like a ceiling. It was the demand. Larger records cut the wait, and no failures. |

## Stray reads

Writes are not routed, so their conditions read other nodes' ranges. Each such miss copied a whole MiB into spare room, and the next compaction replaced it. Now a miss does so by chance, at four bytes copied for each byte missed.
A unit that is read often still comes, after about 130 misses. So a node whose clients do not route fills its spare room more slowly, which was not timed.

| Bytes of tables that a node fetches for a write | A follower | The leader |
| --- | --- | --- |
| Six nodes that each cache half: before | 403 | 503 |
| By chance | 366 | 262 |
| **Sixteen that each cache a tenth** (200 MiB), at 75,000 commits a second | **182** | 108 |

The sixteen had the machine to themselves, took 25 cores, and refused 805,000 writes in 45 s.

## Loading

Forty million rows took **354 s** through six nodes, against a target of 300. The benchmark's loader keeps 32 batches, or 20 MB, in flight, and each takes about 280 ms. With 64 batches, four million rows took 23 s and not 36, which would be 230 s for all.
The loader is unchanged, since a slow cluster would time more of its batches out, and that was not tried.
