# Where the time goes

## The question for separate machines

On one machine the leader borrows idle cores, and the store shares them. On sixteen machines of 4 cores, 0.4.0 refuses a third of the writes.
What fills the leader's machine there, and what does a request wait for? Only separate machines can show that, and only the full job
has the leader's real fan-out: 16 nodes, 14 drivers and one store.

## The question for one quiet machine

With disk caches the reads' p99 is two to four times as long, and nobody has traced why. It shows only at the peak, with all 32 cores to the job.
