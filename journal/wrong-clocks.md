# Wrong wall clocks, and reads by date

The doubts and disputes below have since been replaced: see [dates and ages](dates-and-ages.md).

## The problem

After a cold start whose first node was 5 minutes fast, the cluster's clock stepped to that node's. It never steps
back, and slews at 0.5%, so for about 17 hours every commit carried a timestamp later than its true date. A read by
date at the true time missed acknowledged writes, and said nothing. The design review had listed the step as a
known weakness and judged it harmless, since "pins, tokens and history survive". It forgot that a date is a
timestamp too.

The same kind of fault had four more doors:

| Door | Effect |
| --- | --- |
| A leader that nobody reaches in its first 2 s is its own majority | The same step |
| `init` or `restore` on a fast machine | The first root is ahead, before any node has run |
| Two nodes, one slow | The lower median slewed the cluster toward the slow one |
| The cluster's clock is behind, and then steps | A read by date *sees* writes that were made after that date |

## Keeping one clock from moving the cluster's

A node that is alone has only its own clock, so it needs either patience or a second opinion.

| Option | Verdict |
| --- | --- |
| Wait for other nodes before any step | Not built. The clock is behind by the whole downtime meanwhile, which spoils dates the other way. A cluster of one would wait for ever, and any limit on the wait brings the fault back. |
| Record the cluster's size, and wait for a majority of it | Not built. It needs membership, which Varve does without, and a cluster that shrinks would wait for ever. |
| **Ask the store** | S3 dates every reply, and a file system stamps every file. A leader has just created its fence, so the answer is already there. It costs one `fstat` for each create in a directory. |

So the first step goes only as far as both the node's clock and the store's have come. While there are fewer than
three nodes, the store votes. The clock moves only when more than half of the votes lie on one side of it, so a tie
leaves it running on the monotonic clock.

The first try let the store vote always. A scenario of three nodes, one of them cut off, then had a tie of two
against two and no step. Three nodes can outvote one wrong clock without help.

The same second opinion removed a smaller fault. After a stall of the store, a new leader's clock was behind by the
stall until it had heard from the nodes, 2 s later. It now steps before its first timestamp, as far as the last
leader's clock and one other have come. Asking all three failed in the audit: a slow node that led after an outage
left the clock behind, and its later step spoiled the dates of the outage.

What stays: a lone node beside a store whose clock is slow starts behind, until another node joins. Nodes and a
directory on one machine have one clock between them.

## Dates, once the clock has been wrong

| Option | Verdict |
| --- | --- |
| Translate each date by the error | Not built. Nobody knows since when the wall clocks were wrong, so the translation would be a guess. |
| Each node refuses dates while its own clock disagrees | Not built. One slow node would refuse right answers, and after the clock has caught up, dates from the bad hours would be wrong again under a long retention. |
| **The leader records a span of doubtful dates in the cluster's state** | Reads by date in the span get `ERR` with the cause. Timestamps and ages are not affected. |

A clock that is found ahead spoils all earlier dates, since wall clocks that have just been corrected may have been
wrong for any time. One that is found behind spoils those since most clocks last agreed with it. Spans are merged,
which can only refuse more.

The first version left a tie unrecorded. A review showed a lone node with a right clock, beside a store 6 s slow,
answering a date with a write made 3 s later, which the release had got right. So a tie now opens a *dispute*:
later dates are refused until most clocks agree with the cluster's, and are spoiled for good if it has to step.

A probe's wall time is old by however long the probe took. That was safe while it could only delay a step. As proof
that the cluster is *ahead* it is not: a leader that wakes from a pause reads probes that are seconds old. So a probe
now also carries the sender's reading of the cluster's clock, and each node's lead is known as an interval.

The Python client turned a `datetime` into microseconds, which would have slipped past the refusal. It now sends the
date. The span is the state's first added field, which takes no bytes until it is used, so format 1 needs no migration.
