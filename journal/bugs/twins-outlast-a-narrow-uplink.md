# On a narrow link to the store, a candidate never finished its twins

State: fixed

Cost: A candidate compresses the records that it adopts. It gives up a try that hangs 32 s later for each MiB of them. The S3 client still drops a silent request after 10 s.

**Found by** the review of [the second rule for twins](late-twin-blocks-the-log-for-good.md), which caused it.

**How it showed.** The leader died just after 3.8 MB of JSON, which it had stored in 16 KB. At 2 to 5 Mbit/s, nobody led for 100 s.

**Cause.** The candidate sealed each twin from the decoded record, with no compression. And a try to take over had 10 s, whatever it had to read and copy,
and the next began again.

**Fix.** Twins are compressed, and a try gets time in proportion to the unconfirmed records. Remembering the twins that have landed would not have been enough,
since each try also reads all those records again.

With random values, a node at 2 Mbit/s then still never reached the end of the log. A poll that timed out was followed by one that read twice as many records
at once. Now the next reads one.

| 3.8 MB, on MinIO | Before | Now |
| --- | --- | --- |
| JSON, 2 Mbit/s | No leader in 100 s | A write after 7 s |
| Random, 5 Mbit/s | No leader in 100 s | 41 s |
| Random, 3 Mbit/s | | 78 s |
| Random, 2 Mbit/s | | 180 s |

Both directions shared that link, and each figure is from one run.

Twins have [since gone](../sealed-epochs.md). A poll still had 10 s, so a node that could not read a record of 1 MiB in that time got no further. Now a poll that runs out of time
gives the next twice as long, up to 160 s. That was tested only in the simulator.

**Tests.** `LargeLastRecord.*`, and `LogTest.PollThatWasGivenUpIsFollowedByOneThatReadsASingleRecord`.
