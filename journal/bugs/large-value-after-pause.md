# A large value just after a pause got UNAVAILABLE from a sound store

State: fixed

Cost: on a node that has lost its leader, an upload starts up to 2 s later

The simulator found it, and excused it. A blob's ticket is dated by its node's View, and a leader keeps it open only for
a node that it hears from. The first cure waited 0.5 s for the View to be recent. But a View that follows the store is
recent while the leader has never heard of its node.

The write now waits for a reply from the leader, for as long as leaves time for its upload. The first version failed 11
of 6,000 seeds: an upload that ran out of time after that wait blamed the store. It now gets `NOLEADER`. The simulator's
excuse for a replaying node's closed ticket is gone.

`Refusals.SpareALargeValueJustAfterAPause` shows it. A node that is paused or cut off during the upload itself can still
get the refusal.
