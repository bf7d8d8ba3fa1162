# With two nodes on S3, one slow clock drags the cluster's back

State: fixed

Cost: none

**Found by** a tester of [the store's vote](early-date-ends-all-dates.md). With one wall clock 5 s slow for 8 minutes, timestamps settled 0.5 s behind, plus the delay of the store's answers.
Dates stayed within their 1 s. With a delay of over 0.5 s they should pass it, which was not run.

**Cause.** S3's date is early by half a second on average. It makes a majority with the slow clock, and the cluster's slews toward it.

**Why it stayed open.** No fix was built. Letting the store vote with the latest that its clock can say should cure it, but would leave a lone node with a wrong clock free to drift a second ahead.

**Fix.** The store votes with both bounds of the last second's readings, which find the edges of its seconds. See `TwoNodes.AreNotDraggedBackByOneSlowClockAndACoarseDate`.
