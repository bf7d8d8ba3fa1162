# Dates and ages from logged evidence

While the clocks agree, dates are now answered by [the calendar](exact-dates.md).

## The problem

A timestamp counted as a date until a later record objected ([wrong clocks](wrong-clocks.md)). That record might never land. A lone leader
that was frozen for 30 s with all its clocks acknowledged one write and died, and its successor showed that write at a date 28 s before it was sent.

Each earlier fault of this kind had added an exception: disputes, two lists of doubts, an oldest age, the clock's lag, the store's lead, how far the clock
had moved in a dispute, spans of made-up time, the last step, a hold on writes after a leap, and a trail of three records by which a follower learnt the time.
Eight expected failures were left. And since a step stopped the horizon for a whole retention, a node that restarted more often than that never freed a version.

## The rule

**A date is served only on logged evidence, is never too new, and is otherwise refused.** Timestamps only order commits. The cluster's clock
still follows the wall clocks, because users read timestamps as dates and set deadlines by them, but no answer rests on how well it does.

`Timeline` is a list of spans of timestamps. Each has bounds on how far three clocks were ahead of its timestamps when they were made.

| Clock | Used for |
| --- | --- |
| Most nodes' wall clocks, widened by the store's where that contradicts them | Dates, and the time with no leader in an age |
| The store's | The same time, and showing that an age is not too old |
| The steady clock: leaders' monotonic clocks, end to end | Retention, tokens, tickets, and the rest of an age |

`Dater` takes lower bounds from readings before a span and upper bounds from readings after it, so a freeze widens the span that it falls in.
Nothing is committed between spans, which is why the time with no leader stays readable however little is known about its edges.
Each batch says how far the last span holds, in one field. The whole state is logged only when a bound moves.

- A **date** reads the newest timestamp that is certainly no later. It is refused if the next commit may be over 1 s earlier.
- An **age** reads the newest timestamp that is certainly that old. That needs no freshness. To show that it is at most 5 s older, the reader needs
  the store's date from after the read arrived, so every proof of freshness carries one. A follower that is cut off gets it from its own look at the log.
- **Retention** counts only the steady clock. Every clock can be a year fast after a reboot, so time with no leader can never be proved to have passed.
  The horizon moves whenever a leader runs, and trails by the downtime within the last retention.

A dead leader leaves about a second undated. Its successor bounds each of those batches by its own first readings, less the time that it can prove has passed since: by
when it read the batch, by what it last heard from that leader, and by the date that the store lists for its record. Without that listing, a crash under load cannot
be told from a freeze that ended just before the restart, and all of the downtime would be refused.

Real time never falls behind the steady clock, so an upper bound holds for all earlier timestamps and a lower bound for all later ones. That one fact
serves dates again once a wrong clock is set right, which used to take a dispute and the record of how far the clock had moved in it.

## Options that lost

None of these was built. The figures are calculated.

| Option | Why not |
| --- | --- |
| Always cover both the nodes' bounds and the store's | S3's bounds are a round trip and two heartbeats wide. Every date on an idle cluster would read 0.25 s early, and miss a write that had just been acknowledged. A store 0.5 s away would have all its dates refused, with every clock right. |
| An age is a date | Ages would stop whenever the store and the nodes disagree. They used to work then, and differences cancel a constant error. |
| An age waits until the log is dated past its arrival | A second for every such read |
| Downtime counts toward retention if two clocks agree | One machine with a directory has one clock. |

The first choice has a price. If most nodes' clocks are slow, or stopped with the leader, a date can be too new by true time by what the store's
readings cannot resolve: about 20 ms and a round trip on a directory, and on S3 a heartbeat and a round trip, or up to a second more at the end of an epoch.
The nodes' clocks then show the same date as the answer.

## What it costs

| | 0.2.0 | Now |
| --- | --- | --- |
| Wait for a read of the present date, idle and busy (median of 10) | 1.25 s and 1.25 s | 1.17 s and 1.02 s |
| Dates that read at their own timestamp, with right clocks | 200 of 200 | 200 of 200 |
| Fields of the state for the clock | 9 | 1: a last step, and at most 64 spans of 6 fields |
| Lines in the clock's own files | 914 | About 1,070 |

The first two rows are one run on three nodes and a directory, on a busy machine. The aim of fewer lines was missed. About 50 also left the sequencer, the tailer and the leader, but each
part that could still go (the listing, serving dates again, a freeze that only the host's clock shows) keeps a promise of 0.2.0.

A date in the log's last moments now needs a leader. No design can avoid that: a write that is stamped T by a leader that never froze, and one that is stamped T
just after a thaw, leave the same log. After a crash of every node on S3, dates within about 2 s of the crash may be refused for good, since the store dates the last record in whole seconds.

Past 64 spans, the two neighbours whose merging blurs the least time are merged. A date may then read a little earlier than it did, or be refused, and the horizon may pause within a merged span.

## Wrong guesses

- The first version counted an age on from what the leader had last told a follower. After the leader's clock had stood still for 0.8 s, that was too young by as much. Only a word from after the newest batch counts.
- A leader that lived for under a second settled nothing, so its successor inherited the downtime before it as one wide span. Each leader now logs an empty span at once.
- A new leader with a fast clock has heard nobody yet, and its first readings got ages refused. On a contradiction, later readings now replace earlier ones.
- The test of `Timeline` against true time found a date 2.2 s too old. The store's objection to fast nodes came only from readings after the span.
- A simulated leader whose monotonic clock ran 1% fast gave a date 11 ms too new, since a later reading then understates an earlier lead.
- On S3, looks had their own connections, whose dates were not read. So a proof carried a date from before a freeze, and ages were too old by all of it. A model-made test
  on MinIO found it, which the simulator cannot.
- A successor took its leader's last word to be later than every timestamp below it. But the leader's clock had been slewed back, so a commit after a freeze was stamped
  36 µs below a word from before it. A date was 195 ms too new (1 seed in 100,000). A word now counts only for timestamps 10 ms below it.
- Bounds that drift had widened past 1 s were later narrowed by those before them, which were nearly as wide. A date was just over 1 s too old (1 seed in 100,000).
  Only narrow bounds now settle a later doubt.
- A new leader called past dates `FUTURE` until its first batch had shown its step.
- A successor took the lower bound of a span in which the clocks were far apart for a sure one, and gave a date 3 s too old (1 seed in about 20,000).

With dates made to read their own timestamps, the simulator's new check failed 8 of 150 seeds.

## A review

Three sweeps of 100,000 seeds had each found a few refused ages, at 3.5 core-hours a sweep. So a review used [a biased simulator](patches/sim-biased-to-ages.patch): 80% of reads are ages, runs last 15 to 30 s,
and the faults are those that change leaders or clocks. `BIAS=1` has right wall clocks, and `BIAS=2` many wrong ones. It found such failures about 80 times as often.

| Code | Biased seeds | Failed for a date or an age |
| --- | --- | --- |
| Before | 4,000 | 20: one [too young](bugs/age-counts-an-unlogged-step.md), 8 `ERR` and 11 `LAGGING` |
| [Each batch dated by itself, and a limit on the wait for evidence](bugs/ages-wait-for-evidence.md) | 12,000 | 1 `LAGGING`, and a date too old through drift in a pause. Both fixed. |
| No wait for a step to be logged | 8,000 | 1 [too old](bugs/two-clock-faults-in-a-second.md) |
| That fixed | 6,000 | 1 `LAGGING` on a thawed follower |
| That fixed | 10,000 | 1 `LAGGING`, which is [left](bugs/ages-wait-for-evidence.md#what-is-left) |

Real processes ran for 400 s in all, as 1 to 3 nodes on a directory, with kills, freezes of their clocks and wrong wall clocks. Of 30,000 answers, none was over 1 ms too new, and no age was over 4 s too old.
Five dates lacked a write from up to 1.6 s earlier, on a lone node whose clock was 3 s fast. That is by design, since the store overrules fast nodes only by whole seconds, and the manual now says so.

The review also found that an age allowed 0.5% for slews, up to all that the clock had gained since its last step. After 5 s of slews, every age of over 17 minutes was refused until the next
change of leader. An age now also uses the spans, which know the gain to about 50 ms.

The clock did not get smaller. Per-batch dating and the other fixes added about 60 lines. It first dropped the use of the leader's last word, but a plain seed then had a held record that the listing hid. Two larger cuts were weighed and not built.
Without the wait for the edges of S3's seconds, a freeze of under 1 s could make dates too new by as much. Without the wait for a new leader's readings, one fast clock would get ages refused for a second after each failover.

### An age and the connection's past

0.2.0's simulator required an age's timestamp, plus the age, to be no less than any timestamp that the connection had seen. Its manual promised that only for `LATEST` and `RECENT`. Of an age it said "that long ago".

The two conflict whenever the clock gains. Slew it forward for 19.95 s after a write, and its timestamps are over 20 s past that write. The old check then requires `-20s` to show a write that is not 20 s old.
`Ages.LeaveOutWhatTheClockHasGainedBySlewing` is that run. So the check now allows what the clock has gained, and is never skipped.

## No server can fix clocks that are all wrong together

A node's only evidence of the date is the wall clocks of the nodes and the store. Take a run in which they are all right, and which has a write at 12:00.
Take the same run 5 minutes earlier, with all of them 5 minutes fast. Every node gets the same readings and messages in both, so it gives the same answer
to a read at 11:58. That must lack the write in the first run, and have it in the second. A refusal in both would refuse every date on every healthy cluster.

The same holds for an age across a freeze of every clock, which matches a run with no freeze, and for a restore while all are slow. So the guarantees assume
that the store's clock or most nodes' are right. If they are all set back later, that contradicts the steady clock, and all earlier dates are refused.
`StoreClockAndDates.GoByTheClocksIfTheStoreIsAsWrongAsEveryNode` is the second run.

## Every refusal of a date or an age

Dates go by the leader's clock, which is checked against the other nodes' and the store's. If they all contradict it, the leader goes by the other nodes' within about 2.5 s,
provided that a round trip to them can take under 5 ms. While the clocks disagree, a date is served only if each of them gives the same state. So keep them all synchronized, the store's too.

The reply gives the timestamp that was read, which on a healthy cluster is the date itself. To read the same state again, or to page through it, use that timestamp.

| A read by | Gets `ERR` if |
| --- | --- |
| Date | Its leader ended just after a write, without logging that the store had confirmed it, and the date lies between that write and the next leader's start. That is usual in a crash under writes, and never so in a handover. Or the clocks disagreed then by more than about 20 ms and a round trip, and a write lies within their difference of it. Writes under 0.5 s apart count as one. Or it is from before an upgrade from 0.3.0 or earlier. It also may within a freeze of the leader's machine or a leap of the clocks, or within 3 s of a leader's end on a store that lists objects' dates in whole seconds, as Amazon S3 does. If every clock is set back, all earlier dates do. |
| Age | It falls over about 4 s into such a failover or outage. Sooner than that, it leaves those last writes out. Or it reaches back to before an upgrade from 0.3.0 or earlier, or across leaps of the clocks, or other time that cannot be measured, of about 5 s in all. Shorter ages work. Or it falls among stalls of the store that hundreds more have followed within the retention. |
