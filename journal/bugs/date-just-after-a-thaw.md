# Just after a thaw, a read by date showed writes from long after that date

State: fixed

Cost: a read by a date in the last 1.25 s waits until the log is that far past it. If the leader has died, it waits for the next.

**Found by** two testers, each in a random fault run.

**How it showed.** A leader that nobody replaced was frozen for 1.8 s. For up to 250 ms after the thaw, a read by a date early in the freeze gave a
write that was sent after it. Later the same read gave `ERR`.

**Cause.** The leader compares clocks every 250 ms, and hears the store's only with an answer. It then puts the dates since the last comparison
in doubt, but nodes had already served them.

**Fix.** A date is served only once the log is 1.25 s past it, by when the doubt is in the log.

| Option | Verdict |
| --- | --- |
| Compare at once when the leader's wall clock jumps, as both testers suggested | Not enough. A frozen machine's wall clock often stops too, and the others' news comes after its first records. |
| Wait only on a node whose own wall clock is ahead of the log | The same, on the leader itself. |
| Log how far the dates are settled | Not built. It would be exact, but puts the whole state in the log four times a second. |

**The limit,** from reading the code. If only the store's clock shows the freeze, and a create takes about a second or more, the doubt can still come later than that.
It takes an S3 store, and a lease raised to suit it. A directory and the simulated store give their date when a request begins, and a scenario with 2 s did not show it.

**Test.** `DateDuringAFreeze`, with the leader's wall clock running and stopped.
