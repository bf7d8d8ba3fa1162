# STEPDOWN found no successor just after the leader had dropped its followers

State: fixed

Cost: none

The simulator found it, in seed 88128254, and excused it. A leader drops a follower whose link is too full, and did not
count it as live until it had dialled again. `STEPDOWN` with no name then got `ERR`, though a node needs no link to take over.

A follower that the leader dropped within the last second can now be chosen, after any that has a link. One that closed its
own link cannot, since it may be dead. The excuse is gone.

`Refusals.SpareAStepDownJustAfterTheOnlyFollowerWasDropped` shows it.
