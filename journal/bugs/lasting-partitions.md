# The wrong node kept the lead while a partition lasted

State: fixed

Cost: a greeting takes a request and an answer. A leader in doubt waits up to 0.5 s for surveys, and four of the store's requests for late complaints.

Only scenarios checked that a node which most reach leads within 10 s. `sim/run/lasting_partition.cc` now ends three runs in ten with
partitions that last. It failed 21 of its first 3,000 seeds, for these causes.

| Cause | Fix |
| --- | --- |
| The one node that most reach was served by the leader, as were its supporters. They dial nobody, so it was only presumed to be reached, and having led in the last minute it was not tried. | A leader with no sure candidate asks the nodes that it serves for a survey. |
| A node complained only between two looks at the log, which on a slow store can outlast a complaint. Nor did it if it never got to the tail. And it dated the complaint by a log that it was behind in. | Complaints have a task of their own, take a record's date as a sign of life, and are dated by the cluster's clock. |
| The leader chose on the first complaints. | Unless a node is known to be reached by most, it waits for the rest, and lists often meanwhile. |
| [A search for roots that never ended](root-search-starts-again.md) | There |

Two things in the check were at fault. It made the store slow at the moment of the partition, and left checkpoints at two a
second. [One gap](two-handovers-on-a-slow-store.md) remains.

`Succession.GoesBackToAContentFollowerThatHasJustLed` shows the first cause, and the simulator the others.
