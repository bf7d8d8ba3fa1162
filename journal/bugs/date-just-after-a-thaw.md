# Just after a thaw, a read by date showed writes from long after that date

State: fixed

Cost: a date waits about a second for its evidence, so one in the log's last 2 s needs a leader. A new leader lists one record.

**Found by** two testers, each in a random fault run.

**How it showed.** A leader that nobody replaced was frozen for 1.8 s. For up to 250 ms after the thaw, a read by a date early in the freeze gave a
write that was sent after it. Later the same read gave `ERR`.

**Cause.** The leader compares clocks every 250 ms, and hears the store's only with an answer. It then puts the dates since the last comparison
in doubt, but nodes had already served them.

**Fix.** A date is served only once it is 1.25 s old, by when a leader that lives has put the doubt in the log.

A later tester froze the leader again 80 ms after its thaw, before its next comparison, and a follower served the date. So a leader now compares, and writes
a record, as soon as an answer shows that the store's clock is over 1 s ahead.

That left a leader that dies as it thaws, where the store's date is too coarse to show the freeze. So a leader whose wall clock leaps ahead of its
monotonic one by over 1 s now judges no commit for 0.25 s. By then it has heard the other clocks, and the doubt is in the log no later than the first write.

| Option | Verdict |
| --- | --- |
| Compare at once when the leader's wall clock jumps, as both testers suggested | Not enough. A frozen machine's wall clock often stops too, and the others' news comes after its first records. |
| Wait only on a node whose own wall clock is ahead of the log | The same, on the leader itself. |
| Wait until the log itself is 1.25 s past the date | Built, and undone. Dates just before a stall then needed a leader, and the audit's `past-reads-go-on` broke 8 times in one run. |
| Log how far the dates are settled | Not built. It would be exact, but puts the whole state in the log four times a second. |

**What remained.** The leader's wall clock stops too, or no other clock is heard in those 0.25 s. If the leader then dies or stalls within two creates of its thaw, or the node
loses the log, no doubt comes. That is up to 250 ms where the store's date is too coarse to show the freeze, as S3's can be for one of under 2 s. The dates of
those last records then show writes from after the thaw.

With both clocks stopped, nothing that reads the log can cure it. Take a write that is sent at T + 1.8 s to a leader that was frozen from T, and one that is sent at T to
a leader that never froze. Both are stamped T. If the leader then dies, the logs are the same, and a node that starts later has nothing else to go by. The date T must hide the
first write, but it stands for the timestamp T, which shows the second. That leaves these, and the first was the attempt that failed:

| Option | Verdict |
| --- | --- |
| Refuse the last dates of every leader that dies | Holding them back broke `past-reads-go-on`, as above. The next leader cannot tell either, so a refusal would have to last, after every crash. |
| Refuse them only on a node that saw the last records come late | Not built. A node that starts later, was cut off or was frozen too still serves them. |
| Answer those dates from an earlier timestamp | Not built. The clock may already be 1 s off, so this would put dates outside the tolerance after crashes with no freeze. |
| Have the leader ask another machine the time before each batch | Not built. It adds a round trip to every commit, a lone node has none to ask, and the store's date is too coarse. |

Also, from reading the code: if only the store's clock shows the freeze, and a create takes about a second or more, the doubt can still come later than that.
It takes an S3 store, and a lease raised to suit it. A directory and the simulated store give their date when a request begins, and a scenario with 2 s did not show it.

**Test.** `DateDuringAFreeze`, with the leader's wall clock running and stopped, and the cases of `DateAtTheEndOfTheLog`. Two of those took the write's own timestamp for the date, which is now right. They
now ask for a date at least 1.1 s before the write was sent.

**The fix that held** is [the timeline](../dates-and-ages.md). The error was never limited to 2 s: after a freeze of 30 s it was 28 s. Two verdicts above were wrong. How far the dates are settled takes one
field of a batch, not the whole state. And the next leader can tell, from the date that the store lists for the last record. The hold on writes is gone.
See `Restarts.ShowNoWriteOfALeaderThatDiedAsItThawedAtAnEarlierDate` and `DateAtTheEndOfTheLog.ShowsNoLaterWriteIfTheLeadersWallClockStoppedToo`.
