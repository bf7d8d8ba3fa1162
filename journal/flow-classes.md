# One gauge, one limit, one hedge timer

## The problem

The S3 store, the cache and the links each had their own code for "the quickest recent answer, and
anything well above it is a queue". Two had their own rate limit. Their constants lay in about twenty
files, and the simulator varied none of them, so a run with kilobytes of data never met a threshold
that is counted in megabytes.

## What was shared

| User | Class | What differs, as a parameter |
| --- | --- | --- |
| The S3 window | `QueueGauge` | Forgets after 60 to 120 s; allows 3 times the least, and 20 ms |
| The upload rate | `QueueGauge` | The same memory; 2 times and 30 ms |
| The copy window | A `QueueGauge` for each peer | Forgets when idle; 1.5 times and 10 ms |
| The switch from BBR | `QueueTolerance` alone | The kernel keeps the least; 2 times and 25 ms |
| Upload turns | `RateLimit` | 2 ms of slack, for late timers |
| The copy pace | `RateLimit` | No slack |
| S3's second copies | `HedgeTimer` | |

The constants are in `CopyTuning` and `StoreTuning`. To show that nothing changed, 500 seeds ran before
and after: both gave 20,072,311 events, and the same counts of requests, commits and checkpoints. That
covers the cache. The S3 back end does not run in the simulator, and has only its own tests.

## What did not fit

- **The cache's head starts are not a `HedgeTimer`.** They looked like a second copy of it, and share no
  line. The store's timer learns a mean and a deviation, and rations its copies. A head start is fixed by
  the size of the answer, is never rationed, and gets *shorter* for a slow peer, where a learnt one would
  get longer. One class would have been two side by side.
- **The three controllers stay apart.** They see a queue in the same way and answer it differently: two
  step a window up and down, and one multiplies a rate. One budget for all bulk traffic would replace
  them, but changes behaviour.
- **A question's patience and the limits on awaited answers** stay with the messages, since both ends of
  a link must agree on them. The back-offs between retries, and bounds on memory, stay where they are used.

## What varying the cache's tuning found

The simulator draws sizes far below the defaults, to suit its small tables. A fifth of its plans keep
all the defaults. No run gave a wrong answer.

- **A window of one copy stopped the leader's copies for good.** The leader takes half the window, which
  rounded to none, and only a copy can widen it. The defaults never go below two. This came from reading
  the code for safe ranges. The sweep drew that value and passed, since a node that copies nothing still
  answers from its peers: the simulator does not check that a disk fills. A unit test does.
- **Two errors had no excuse, and in both the node did as designed.** In one, a follower whose log reads
  were garbled had a read of a root held for a second, and then paused 465 ms before its next try. The
  checker allowed less than the follower's longest pause. In the other, a read waited 3.5 s for a newer
  checkpoint (V6), and the reads behind it were "not tried". The checker excused only the first read.
