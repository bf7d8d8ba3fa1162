# A leader that is short of CPU

## The question for separate machines

[The last run on sixteen machines](where-the-time-goes.md#sixteen-machines-again-with-owners) failed 60% of writes, and one of 0bfd7546 on other hosts 5.5%.
Is that a regression, and which change stops the refusals? On one machine the leader borrows idle cores, and the job does not fit beside a quota of 4 cores for each node.
It takes the same 31 machines, and a second store so that both builds keep their data.
