# Exact dates from the leader's own clock

## The problem

[The timeline](dates-and-ages.md) bounds a quarter of a second at a time, by clocks on other machines, and a date read below the upper bound. So a date lacked as many acknowledged
writes as the bounds were wide: 30 ms on a busy cluster, and up to 0.87 s beside a crash on S3. Past 1 s the date was refused for good. The manual and the checkers had been loosened to match.

## The rule

A batch may be shown from any moment between its close and its acknowledgement. A leader reads its wall clock at both, and a right clock knows them to a microsecond.
`Calendar` is a list of straight lines that pass between those two readings of every batch. On a healthy cluster that is one line, on which a date is its own timestamp.

The other clocks now only object. `WallReadings` holds a batch back for the second in which the timeline settles.

| In that second | The batch's dates |
| --- | --- |
| Nothing contradicts the leader's clock | Are exact |
| The store's clock or most nodes' do, or it is set back | [Are served only where no commit is in doubt](disputed-dates.md) |
| It leaps ahead, which is a freeze or the correction of one | Are refused from the first commit that may have followed the freeze |

Each batch also logs the reading at its close. A successor takes that as a lower bound only, since the writer's clock may have stopped. The upper bound is the earliest of the record's listed date,
the moment at which the successor read it, and the bound on the next batch less the time between them. A record is listed before it is acknowledged, so a listing in milliseconds leaves no doubt.

Both additions are optional fields. A leader of 0.3.0 drops them, and all earlier dates are then refused.

## Whole seconds cannot be exact

Let the store list whole seconds, as Amazon's does. A lone leader acknowledges a write at 12:00:00.1 and dies. In a second run it is frozen with its clocks for 0.6 s first, and the write is sent at 12:00:00.7.
The records, their listed dates, every `Date` header and all later readings are the same. The date 12:00:00.4 must show the write in one run and hide it in the other, so it is refused in both.

## A write under way cannot be exact for free

A record lands at 12:00:00.000, and its leader dies 0.1 s later. In one run it heard of the landing after 1 ms, and acknowledged the write. In another the store's reply was slow, and at 0.09 s it served `LATEST`
without the write. The stores are the same, yet the date 12:00:00.050 must show the write in one run and hide it in the other. So no evidence in the log is enough. Either every date beside a crash is refused,
or every `LATEST` read waits for all batches that were closed before it. That would add a commit to each such read under load, and end them at the start of any stall, whatever the clock or the deputies say.

A leader that lives could use a lower limit than 0.5 s. `Calendar` was fed an hour of 50 batches a second, confirmed in order, with log-normal commit times (sigma 0.5). It keeps 512 lines for the whole retention, and drew these:

| Limit | Median commit of 5 ms | 30 ms | 60 ms |
| --- | --- | --- | --- |
| 500 ms | 1 | 1 | 9 |
| 250 ms | 1 | 15 | 1,036 |
| 100 ms | 1 | 5,042 | 37,927 |
| 20 ms | 25,657 | 146,583 | 165,165 |

So even half the limit would refuse a busy cluster's dates within the hour, on a store that takes 60 ms. The limit stays.

## Options that lost

| Option | Why not |
| --- | --- |
| Narrow the store's lead over a second of readings, and keep reading below the upper bound | Not built. The edges of S3's seconds are found only to a heartbeat, so dates would still lack writes. |
| Refuse every span that is over 10 ms wide | Not built. A round trip on a busy machine is wider. |
| Log the moment of every confirmation | Not built. It would also be exact against `LATEST` reads, but takes up to a thousand entries a second for the whole retention. |
| Let every line pass up to 5 ms early | Built. `Dates.AreRightWhileTheClustersClockIsAheadOfAllOthers` then showed a write that was sent at the date. The first 32 lines are now flat and have no slack. |

## Wrong guesses

- A listed date with no fraction was taken to be cut to whole seconds. One MinIO record in a thousand has none. The whole listing now decides.
- That was blamed for 3 refusals in an audit, until another audit had 5. Those dates were long past the retention. The horizon lay in a disputed line, all earlier lines were forgotten, and the timeline gave `ERR` in place of `TOOOLD`.
- A record's listed date was taken to precede its acknowledgement. A simulated record was listed a second after it, and a date lacked its write (1 seed in 3,000). The earliest date of any later record now caps it.
- A wall clock that leapt 34 s between a close and its confirmation passed for a slow store (1 seed in 3,000).
- For a disputed date, the timeline's estimate of what to wait for was taken for its answer, which was 2.8 s too new (1 seed in about 10,000).
- A candidate that was frozen as it won took the store's date from before the freeze for a dispute, so a date lacked a write (1 seed in 2,500).
- A new leader's clock was 10 minutes slow, and was set right before the store could dispute it. Its first batch then showed earlier commits that much too soon (1 seed).
- Only verdicts that change rows were dated, though others also give out timestamps (8 seeds in 3,000).

## What it costs

About 20 bytes in each batch, up to 512 lines of about 35 bytes in the state, and about ten readings of a clock for each batch. The effect on throughput was not measured.

## What is left

- [Some bugs](bugs/dates-that-are-not-exact.md).
- While the cluster's clock is slewed, a date can show a write from up to 10 ms after it.
- A leader's clock that is wrong by less than the others can show makes dates wrong by as much. That is 10 ms and a round trip between nodes, or a heartbeat for a lone node on S3.
  It is 0.25 s for a dead leader's last second if a checkpoint holds it, since those records are gone.
