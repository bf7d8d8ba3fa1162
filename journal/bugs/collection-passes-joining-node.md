# A leader collected a checkpoint under a node that was still joining

State: fixed

Cost: collection waits up to 2 s after a node has asked to join

A sweep of fresh seeds found it, just after nodes began to check that they share their leader's store. That check waits
for a record, and the leader knew nothing of the node meanwhile. While the log was held up, it replaced the node's
checkpoint, and collected it at once. Reads stayed right, by V6.

Letting the checker look further back also passed the seed, and was rejected. The leader now holds collection for 2 s
from each such request, and from its answer.

Seed 312410, in `sim/failed-seeds.txt`, shows it.
