# On S3, a date just around the crash of every node is refused

State: open

Cost: none yet

The audit on MinIO broke `dates-are-served` in two of its last three runs: with seed 474893 at 41399163, and with 720780 at 1a4d672b, whose record was not read. In the first, all seven nodes were killed for 1.3 s, a few seconds after they had been restarted in turn. From then on,
38 reads got `ERR`. The three that were read asked for dates from 0.1 s before the kill to 0.8 s after it. No clock was wrong, and no answer was.

[Commands](../../docs/commands.md#time) allows this within 2 s of a crash on S3. The audit does not, and was left as it is, so it can fail again.

The cause was not traced. The guess is that a young leader had not yet found the edges of the store's whole seconds, so the times at which its last records landed bounded their dates only to over 1 s.
Suspect 72f56a01 and b3df13a9 first, which changed those bounds. Both also cure wrong dates, so neither can simply be reverted.
It has no test of its own yet.
