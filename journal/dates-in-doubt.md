# Dates at which a write's confirmation was never logged

## The problem

A date may show a write that was under way only if it took effect within 0.5 s. A leader serves `LATEST` without a write until the store confirms its record, and only a later batch says when that was.
If the leader dies first, [no log can tell](exact-dates.md#a-write-under-way-cannot-be-exact-for-free) for how long reads lacked the write.
Release 0.4.0 worked that out from the successor's own proofs, from the record's landing, and by stopping a leader's reads once it stopped answering probes. Each left a case over.
On real processes, dates were early by up to 4.9 s with one node, and 19.9 s with deputies.

## Options

| Option | Dates | Fresh reads in a stall of the store | Verdict |
| --- | --- | --- | --- |
| Reconstruct, as 0.4.0 did | Up to 30 s early | Go on | Wrong answers |
| Hold fresh reads once any batch is 0.5 s overdue | Right, in a model-made trial | Stop after 0.5 s, with deputies too. On a store that takes 1 s, they wait for each commit. | Lost. It costs reads in every setting, a lone node's included, so it is used nowhere. |
| Refuse until the leader's patience must have run out | Refused for at most about 40 s | Go on | Not built. A leader that is frozen with its clock outlasts any such bound. |
| **Refuse until the batch is known to have taken effect** | Refused from the write to the next leader's start | Go on | Chosen |

## The rule

A successor asks of each undated batch that changes rows whether a later batch of the same epoch logs its confirmation. If none does, the batch is in doubt:

- Dates are refused from its landing until 0.5 s before this node applied it. A follower that was sent the batch promptly therefore refuses nothing for it.
- An age that falls before the successor's first timestamp leaves the batch out. The promise allows an answer that is 5 s too old, so it is refused only if it falls over about 4 s after the write.

Both use fields that the calendar had for joined lines, `doubt` and `blur`. So 0.4.0 reads them rightly, though it refuses every such age.

## What it costs

A busy leader always dies with such a batch, and an idle one for a heartbeat after each write. The dates of that failover or outage are then refused, however long it lasts. A handover leaves none in doubt.

## What it removed

The successor's record of when it last lacked a batch, the time to land by the store's clock, the time that a new leader's clock had lost (`Timeline::ResumedAfter`), and the rule that a leader proves no read once it answers no probe.
Late batches whose confirmation is logged keep their lines. To refuse those too would take away every date and age of a stall that its leader survived.

## Wrong guesses

- A logged confirmation was first taken at its word. The simulator's new check, that no date or age shows a write which a later `LATEST` read lacked, failed in 1 seed of 3,500.
  The leader was frozen with its clock between the landing and the reply, logged the batch as prompt, and died. A leap or a dispute of its wall clock since the batch now voids its word.
- A batch that changes no row seemed to need no doubt. But a date that shows it also shows the batches before it (1 seed in 1,500 with deputies).
- The new check counted a commit that wrote nothing, and so failed a right answer in 1 of 4,500 seeds. It now counts those that wrote a row.
- The check that an age counts from after its connection's past took an answer's timestamp for the clock's, and failed 14 of 1,500 seeds. It now knows where a doubt ends, as it does for a late write.

## One folder

Dates, ages and the cluster's clock lay in `layers`, `sequencer` and `session`. They are now in `src/time`, with two entry points: `ClusterClock::Stamp` closes a batch, and `ChooseTimestamp` resolves a `When`.
A View holds the timeline and the calendar, so those are a library of their own, `time/evidence`, beneath `layers`. Pins and horizons stay with the sequencer.
`Freshness` gave its clocks to `HeardClock` and `OwnDate`. Only its own methods write it, so the two copies of crediting a leader's proof became one.
