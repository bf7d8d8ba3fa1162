# Dates are wrong while most clocks are wrong together

State: open

Cost: none

**Found by** the work on wrong clocks.

**How it shows.** If most wall clocks are 5 minutes fast, the cluster's clock follows them, and a read by a true date
gives the state of 5 minutes earlier. Dates are refused only from when the clocks are corrected.

**Why no fix is possible.** A node's only evidence of the date is the wall clocks of the nodes and the store. Take a run
in which they are all right, and the same run 5 minutes earlier with all of them 5 minutes fast. Every node sees the same
readings and messages in both, so it gives the same answer to a read by date. That answer cannot be right in both, and
a refusal in both would refuse every date on every healthy cluster. So the promise is relative to most clocks.

The same argument covers a lone node whose clock differs from the store's. It cannot tell which of the two is right, so
it refuses new dates until a third clock joins.

**Test.** `UnknowableTime.OpenBugMisreadsATrueDateWhenEveryNodeIsFast` is expected to fail.
