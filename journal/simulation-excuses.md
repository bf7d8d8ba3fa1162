# An excuse for every error in the simulator

## The problem

With G2's wait and V6's retry both removed, reads tripped over collected objects and all 3,000 seeds
passed. The simulator judged every answer, but took any known error for an answer.

## Options

| Option | Result |
| --- | --- |
| Accept an error if any fault was in force | Not built. Faults overlap by design, and a stall of 1 ms would excuse a timeout of 3.5 s. |
| Take store faults from the nemesis | Not built. Half of the seeds have a background fault rate, which would excuse everything. The nemesis also does not know which requests a trap caught. |
| Note each request that really met a fault, and make the excuses cover the error's whole wait | Chosen. It needs no knowledge of how a fault is made, so a new fault of the store is seen with no change. |

The price is that a rule names its error by part of the message, and repeats the product's wait. A new
or reworded error fails the sweep until it has a rule, which is intended.

## Teeth

Of seeds 1 to 300:

| Planted bug | Seeds that fail | The first | Caught by |
| --- | --- | --- | --- |
| `read_trips_over_collection`, the pair | 51, and none before | 10 | Both checks; by its errors in 18 |
| `collection_waits_for_nobody`, G2 | 34 | 10 | `check_collection.cc` |
| `read_not_tried_again`, V6 | 8 | 35 | `check_errors.cc` |

V6 hides the loss of G2 from clients, so G2 needed a check of its own. The loss of V6 shows because
half of the seeds give collection a short patience.

Over 20,000 seeds, `--excuses` gave these figures. The last column is the share of sampled moments at
which that error, after its full wait, would have failed the seed. An early one fails at any moment.

| Error | Count | Longest excuse | No excuse |
| --- | --- | --- | --- |
| `CORRUPT` | 5,751 | A garbled get, 100% | Over 99% |
| `UNAVAILABLE`, from the store | 12,717 | A failed request, 100% | 97 to 98% |
| `UNAVAILABLE`, a read's timeout | 2,141 | Slow gets 63%, narrow links 23% | 71% |
| `UNAVAILABLE`, a missing object | 514 | Narrow links 66%, an old checkpoint 8%, cut off 7% | 33% |
| `UNAVAILABLE`, a closed ticket | 13,535 | Narrow links 85%, cut off 6% | 21% |
| `OVERLOADED`, a full queue | 289,558 | Enough bytes under way, 100% | 87 to 93% |
| `OVERLOADED`, shed | 45,593 | Narrow links 98% | 36% |
| `NOLEADER` | 153,757 | Narrow links 79%, cut off 8%, an election 5% | 52% |
| `UNKNOWN`, no verdict | 19,808 | Narrow links 64%, an election 10% | 57% |
| `LAGGING`, not caught up | 3,583 | Narrow links 29%, cut off 17%, an election 16% | 59% |
| `LAGGING`, past the limit | 26,293 | An election 27%, narrow links 21%, a pause 15% | 35% |

Narrow links are the loosest excuse: in a seed with an overload, they excuse every timeout.

## What it found

- A read that missed an object gave up 1 s after it began, though a pickup may warm for 4 s. Seed 5603
  showed it with no fault at all.
- A new leader that had yet to pick up the newest checkpoint refused conditional writes at once (seed 1956).
- A node that starts while the log stands still can take the next stamp for a freeze of its own, and
  give up its writes early (seed 102543). So can all followers when records take seconds to write (seed
  207106). That is safe. It is excused only where the node raised the alarm after such trouble.
- A leader with one hung create goes on sending records until all its places are taken, and followers
  may take half a lease to find the last. Both lengthen a failover, and both are excused.

## Wrong guesses

- That a follower needs the store only after a fault. With a backlog of a few bytes, any burst sends it there.
- That a slow request can be noted when it ends. A run can end first.
- That a read that takes seconds on a sound store was stuck behind paced copies. Its blocks spanned
  dozens of tiny units, which are asked of peers one by one, so that traffic is noted too.
- That one vacancy is one failover. Back-to-back elections each need their own.

## Sweeps of fresh seeds

About one fresh seed in 10,000 still failed, each for a reason of its own. Some were faults of the product:

| Seed | Fault | Cure |
| --- | --- | --- |
| 1031665 | A stale `LATEST`, though the host's clock had shown the freeze. Views hid the old lull only until the next reply. | That reply ends the lull. |
| 1036068 | A read by age counted from the clock in a reply that had waited, so after a pause of a minute `-2s` was a minute old. | A reply that took over 5 s tells no time, nor does one from before a step. |
| 1027654 | A freeze counted twice when the leader's clock showed it before the host's. | The host is asked first. |
| 1107201 | `STEPDOWN` gave `NOLEADER` after a good handover. It waited for the successor's first cut, and with checkpoints stuck there is none. | It waits for any batch. |
| 1050759 | `CHECKPOINT` on a starting node gave up as its verdict came. | Its patience runs from the verdict. |

A node that starts while the log stands still cannot tell that from a freeze: both show as a stamp far past the
log's end. Wall clocks could tell them apart, but one that is fast would hide a real freeze. So the node still
refuses the writes that it holds, and only no longer logs or counts a freeze.

In the rest, the checker lacked a mechanism:

| Seed | What it did not know |
| --- | --- |
| 1007009, 1069111 | A frozen node drops no abandoned write, and a stopped clock lengthens held tasks and back-offs. |
| 1020566 | A write can be passed over well before it is refused. |
| 1023055, 1035467 | A wait for a newer checkpoint uses up the time to fetch, and a backlog's patience. |
| 1026666 | A tiny ingest can fill and be pruned between two looks. |
| 1117450 | A reader that joins a paced fill waits with it. |
| 1130448 | If collection is less patient than a warming is long, a node can jump from one checkpoint to the next for a while. |
| 1187946 | In a full store, records and fences wait for a delete from the reserve. |
| 487 | A node that is replaying issues tickets that may be closed already. |
| 1063762 | A leader that has run short of room never repacks a blob that does not fit its reserve. That is now a documented limit. |
| None | A garbled root is read again at once, but the log only after the back-off. This was found by reading the code. |

## Allowances, checked again

| Allowance | Result |
| --- | --- |
| The reserve is no garbage | It must now shrink, to twice its least size and four times the rest of the store. |
| A fill excuses any trouble with the log | Removing it failed one seed in 40,000, where the odd fence still fitted and no leader lasted. It now holds from the first trouble with the log during the fill. |
| `FULL` for 30 s after a fill | Kept. The docs give no time, and a rebuild waits for a job and a sweep, which faults can hold up. |
| Reads had unlimited memory | Half of the nodes now have 1 MiB, and a read waits for room in about 1% of seeds. |
| Ages were not checked | They are, against leaseholders' clocks. |

## The first sweep of 100,000

Seeds 80000195 and 80079395 failed in one way. After a power cut, the new leader's lookup asked a peer's cache that was
frozen or cut off, and a node that is still filling its disk does not race the store. It waited for its one ping, up to 2 s
on a new link. The checker had assumed that pings keep coming. In the second seed the lookup ended 0.5 ms after the cut did,
which confirms the cause. The docs allow this wait, so the checker now models it.

The second 100,000 had two more, both in the record of faults. In 81049842 a node counted as started while it still
searched 180 roots on a slow store. 81086769 looked far worse, a stale `LATEST` on a follower. Its leader had been frozen
with no host clock, which the guarantees except, but an earlier freeze of the same node had ended the second one early, and
the record did not show that thaw.

In the third, 82055547 had a write refused as late after only 1.5 s. Its node had been paused for 1.4 s, and then read a reply
that had waited as long, so it set the deadline by a clock that was 1.4 s behind. The refusal is safe, and the checker now
lets a pause count twice. The node could keep its older, better estimate instead, but one that runs ahead would lengthen
deadlines, so that needs an allowance for drift first.

Also in the third, 82082098 took a frozen leader's clock for the cluster's, and so missed its successor's step. The fourth
found a fault in the product, in 83001162 and 83046917: a follower never became current, and one never recovered. A full queue
of probes forgets its newest entry, and where the tuning allowed only one, that was also the oldest, so no late reply ever
counted. The defaults of 16 and 256 never reach it. The oldest entry now always stays.

The fifth had two gaps in the checker. In 84076545 it inferred the horizon from a `DIGEST LATEST` on a leader that had just
thawed, as if that read had been fresh; the real horizon was 1.8 s lower. In 84040315, with one record of 88 bytes in flight,
the parts of a batch were further apart than a create takes. Each part waited for the end of a lull of 72 ms, so the checker allows a lull for each.

So each of five sweeps of 100,000 had two failures. Eight were gaps in the checker, two were one fault in the product, and none
was a wrong answer. A checker that explains every error has a long tail, and a clean sweep does not show that it has ended.

## The sixth sweep, and what its failures had in common

| Seed | Cause | Cure |
| --- | --- | --- |
| 85044910 | A node with no host clock had been frozen for 5.3 s. It answered a read by age 4 ms before the log showed it the freeze. The guarantees except that, but the checker allowed ages only 100 ms. | An age may lack the freeze until its node knows a stamp from after the thaw. |
| 85036835 | A garbled block reached a frozen node. A read that came 1.3 s later joined that fetch at the thaw. | A failed or garbled answer counts from when its node runs again. |
| 85062536 | A freeze of 5.8 s was ended after 0.5 s by the thaw of another, but stayed on record. It merged with the next, so two failovers' waits counted as one. | A freeze lasts until its process runs on or dies. Each of a leader's records starts the wait again. |
| 85069313 | The simulator's stand-in for the server refused any write that had waited 5 s. The real server does so after a pause, and otherwise after 40 s. | The stand-in does the same, and only a freeze excuses the first refusal. |

The second and third, like 81086769 and 1007009, come from noting a fault as it was meant, or as the store saw it, and not as the
node met it. The store's faults have been observed from the start, and now freezes are too. That mostly takes excuses away.
In 85069313 we first blamed the last part of a split batch, which has no excuse. It explained 0.35 s of the missing 0.96 s, so
we took that change back.

Tracing also found two faults in the product:

- A read by age kept the earliest timestamp that any View had given it. If its thread next ran when the node had noticed a freeze and
  was current again, it answered from before the freeze. No seed showed this. The timestamp now rises if the clock has moved on by more
  than the read has waited. Making such a read wait for a probe would also have cured 85044910. We did not, since an age that is
  already in the View is answered at once, and is just as wrong.
- In 86012177 three blobs stayed draining for ever. A table notes its newest small blob, and its writer and the next leader had different
  sizes for small. Released nodes all have the same size, but any change of it would have done this. The note's size is now fixed.

One more gap followed. In 86064483 a read by age missed an object, and waited 2.2 s for a held pickup. Its second try counted the
age again, and waited for a log that had just stalled. A wait for a newer checkpoint now counts toward that `LAGGING`, if the
node was also behind at the end.

These excuses were wider than their causes:

| Excuse | Now |
| --- | --- |
| Any trouble counted twice against a write's deadline | Only a pause does. |
| Any cut link excused the wait for a ping | Only one of the asker's does. |
| A start was excused for as long as it took | Only while it asks the store, or the store has trouble |
| An unfit leader was excused up to its last record, however long it had been frozen | Only one that cannot confirm its records |
| After any fill, blobs too large for the reserve could stay | The leader is then restarted, and the next must free them. |

## The seventh sweep

| Seed | Cause | Cure |
| --- | --- | --- |
| 90000280 | **In the product.** A garbled read left a value in its blob, which then stayed draining with no table due. We found this by reading, since the seed had moved. | The leader tries again, after pauses that double. |
| 88100993 | **In the product.** A read kept the patience that its turn began with, which was none. It waited 1.1 s for its timestamp, began a fetch, and blamed the store in the same instant. | It takes its allowance when it opens. The test for that showed that a later read could also wipe what a backlog had waited. |
| 88120339 | A simulated link of 10 KB a second still had 76 s of pushes queued when it was widened, and delivered them no sooner. | Recovery begins when the links are clear. |
| 88122302 | After a garbled record, a node was loading the newest root's checkpoint. Its pickup got there first, so it was no longer outdated. | Warming lasts while the node goes on fetching, within the same 4 s. |
| 88124115 | A follower's ingest was over its limit in one generation, and its pickup was held. The checker looked only at two or more. | It uses the follower's own condition. |
| 88124974 | A node that was far behind waited 1 s for a record from a peer, whose get was held. | That counts as reading the log. |
| 88128254 | With queues of 15 bytes and a slow network, the leader had dropped its followers when `STEPDOWN` came. | Each drop in the last second makes one successor unfit. |
| 88215075 | A table's upload was held for 85 s after a fill had ended, and a leader measures the room only between jobs. | `FULL` lasts while a request of the leader's is held without a break. |

## Later sweeps

The 100,000 seeds from 95000000 had two failures, and so did those from 96000000. We stopped the next four early to cure
what they had found: two failures in about 55,000 seeds from 97000000, one in 40,000 from 98000000, one in 20,000 from 99000000, and one
in 14,000 from 100000000.

| Seed | Cause | Cure |
| --- | --- | --- |
| 95024328 | **In the product.** After two freezes, a node's idea of the time was behind the timestamp that it had made of an age, so it refused the read as `FUTURE`. | Only a read at a timestamp can be `FUTURE`. |
| 95097313 | A read was not tried, since one before it had waited in vain. Part of that wait was for its own timestamp to come, which counted only for that read. | It shares that allowance. |
| 96005134 | With one record of 71 bytes in flight, the log ran flat out for 2.5 s, and then the store stalled. Most batches had two parts, and the last had no excuse, which left the wait 0.19 s short. | Every part of a split batch counts. We had tried this for 85069313, where it was not the cause. |
| 96015594 | The network was slowed to 46 ms, too little to count as cut. A window with 7 spare bytes, not 32 KiB, let a pipeline go one commit in each round trip. That took 0.8 s, and then the leader froze. | A wait for a small window counts while the network is slowed. |
| 97012839, 97053586 | Followers had not recovered after 60 s. With a cut every 0.11 s, empty generations alone filled an ingest of 13 or 60 KB during one warming of 3 to 4 s. A follower then stopped reading the log, warmed the newest checkpoint, jumped to it, and was behind again. | If writes fail for 60 s in such a plan, recovery makes cuts rare, and then they must succeed. They did within 12 and 3 s. |
| 98035580 | **In the product.** A large value waited 0.4 s for its node to catch up, and the node was then paused for 1.6 s. That used up its time to begin the upload, so it was refused as if the store were behind. | That wait no longer counts toward it. |
| 99000716 | A follower was still in the old epoch while it warmed a checkpoint for 3 s, so the new leader had never heard of it, and collected the records that followed. It had to jump twice. | After a jump across a fence, even a patient leader may have left it behind. |
| 100008564 | A backlog of reads ran out of patience while its node's gets had been failing for 0.9 s. A timeout had to end during a fetch, and one that failed did not count. | It counts for the end of the wait, but not toward its length. |

A real ingest holds 640 MiB, and one warming's empty generations take about 130 KB. We could have let a follower whose ingest is
full skip the warming. That would break V2, and send its reads to the store just when writes are heaviest, so we did not.

The cure for 87044508 was wider than its cause: a leader on an old checkpoint excused any write's wait. It now does so
only for 1.75 s after it has missed a table, which is as long as its lookup waits.

## Failures that stand

Adding [deputies](deputies.md) moved every seed's schedule, and three of the fixed 3,000 failed on the way. None drew deputies, and none had a wrong answer.
The checker was not changed for them, and only 2886 has since been fixed. The fixed seeds passed again only because later commits moved the schedule again, so any sweep may meet these cases.
Two scenarios without deputies also failed and then passed as the schedule moved, and were not traced. In `FullStore.TakesDeletesUnderAPinOnlyWhileItCouldStillFreeThem`, on top of 04275607,
an upload got `FULL` just after the leader had said that there was room. `Overload.ConditionalWritesThatWaitThroughPickupsStayInTheWindow` once took 320 ms over a write, where it allows 250.

| Seed | With deputies added to | What happened | Our reading |
| --- | --- | --- | --- |
| 634 | dc8982df | A thawed leader with a queue of 1,617 bytes refused two writes because that queue was full. It was, and the next epoch kept the record. A rival had claimed a number meanwhile, and died before its start. | The checker ends a reign at such a claim, though its header says at the successor's start. So "the leader's queue is full" was not in force. To correct that would widen an excuse. |
| 128 | 35a53bdf | A read by age arrived 0.13 s after a handover from a thawed leader, and waited for the new leader's first dates. That leader froze 0.66 s later, and the read got `LAGGING`. | Nothing excuses those 0.66 s. It is [an age that waits for evidence](bugs/ages-wait-for-evidence.md). |
| 2886 | 429fd419 | Seven nodes met a lasting partition. The lead was handed over six times, 1.8 s apart, and the node that most reach got it after 10.4 s. | In the product: 10 s is promised, and each node that is only presumed to be reached gets a turn. |

## Still open

- Seed 105 with `--failing-minio` failed on 935e6f73, and **the failure stands**. On a store that took 751 ms, half of the nodes were cut off from the leader, and a node that most reach led after
  28.3 s, where 28.0 is allowed. Of that, 10.9 s went on complaints, 8.8 on the handover and 8.6 on the election. The seed has records of 161 bytes, one at a time, so a batch with the state takes several.
  The leader now lists complaints more often on a slow store. On the same course that made it decide 0.5 s sooner, but the batch under way ended no sooner, and the seed still failed. It passes only because that change
  also gives it another course. No answer was wrong.
- Seed 901029314 failed on an early form of [the budget](one-budget.md), on top of 93b25b0b, and **the failure stands**. It takes another course on later code.
  With a fan-out of 1, a relay's ingest filled, and its child missed the pushes for 10 ms. The drawn `retire_patience`, of a few milliseconds, let the leader delete those
  records. The child jumped, and a write got `UNKNOWN`. The checker knows a node's own full ingest, but not its relay's. No answer was wrong, the real patience
  is 10 s, and no excuse was added.
- At first no seed was known to fail, and the 100,000 from 101000000 all passed. But the six sweeps before had one failure in about 37,000 seeds,
  so about one sweep in 15 would be clean by luck. Expect more. Two of those nine were needless refusals, and none was a wrong answer.
- A seed's course moves with the code, so an old seed may no longer reach its case. 87044508 does not.
- Cut links, slow networks and a full store are mostly noted as they were meant, so they are the likeliest source of the next gap.
- A drop does not say which follower it was, so two drops of one follower excuse a failed handover to two.
- A follower that has stopped reading the log still warms a checkpoint for up to 4 s. Writes that fill its ingest in that time would keep
  it behind for as long as they last. Only a tiny ingest has shown this.

## In detail, at commit dd5d5e05

### Excuses

An error that is no verdict on the request must be explained by trouble that can cause that error on
that node. An error that follows a wait needs trouble for the whole wait, less the 0.3 to 0.9 s that a
request may take anyway. So a short fault excuses no timeout, and no fault excuses an early one.

| Step | File in `sim/run/` | What it holds |
| --- | --- | --- |
| Troubles | `trouble.h` | What happened to which node, and when. `StoreRecorder` notes each request that was really slow, failed or garbled, and each kill. Other faults call `Stage::Note`. A freeze lasts until its process really runs on or dies. |
| Excuses | `excuses.cc` | What that means for each node's clients, with the time to recover. A cut link counts only if it leads to the leader, and a dead leader only until a fit node should have replaced it. |
| Rules | `error_rules.cc` | For each error, its excuses and its wait. An error with no rule fails the seed. |

| Error | Needs |
| --- | --- |
| `UNAVAILABLE` from the store, `CORRUPT` | A request of that node that failed or was garbled meanwhile, or of the leader for a write. `CORRUPT` must name the table or blob that was garbled. |
| `UNAVAILABLE` for a timeout | Fetches, pauses, or a slow or failing store in the search for a newer checkpoint, that took the time |
| `LAGGING`, `NOLEADER`, `UNKNOWN` | The node down, paused, cut off or catching up, or no fit leader. For a write, also slow uploads or lookups, or full ingest. |
| `LAGGING` for a read between two writes | What a write would need for the error that it names, or a horizon that has passed it |
| `OVERLOADED` | Enough undecided writes to fill the queue that it names, or the same as `UNKNOWN` |
| `ERR` for an age | It falls before a takeover, and 3 s or more after a write whose confirmation was never logged. Or a leader that has found the clocks at odds, or left dates in doubt. The first is itself a failure, and the second no excuse, unless the errors of clocks add up to 0.5 s: drift, the freezes of nodes that have led, and a wall error of one of those or of two others. |
| `FULL` | A store that lacked room in the last 30 s, or longer if the leader has had other trouble since |

To add a fault, call `Stage::Note` as it begins, unless it acts through the store. To add an error, add
its rule. A seed that fails lists the excuses that were in force.
