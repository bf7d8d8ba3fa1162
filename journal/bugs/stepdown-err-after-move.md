# STEPDOWN gave ERR after the lead had moved, and chose nodes that had lost the store

State: fixed

Cost: one more field in a probe. A node is refused as a successor for up to a second after one failed reading of the store.

The review of the simulator's excuses found it. If the named node fails before it takes over, another wins the election,
and the reply was `ERR`, which elsewhere means that nothing happened. `NOLEADER` after 15 s with no successor in sight was
the same mistake, and clients retry that.

Both are now `UNKNOWN`, the one word that does not say "not applied". The Python client does not resend `STEPDOWN` after it.
At first `ERR` stayed for a leader that won its own election again, since the lead has not moved. A tester showed that this
follows seconds with no leader and a new epoch, so it is `UNKNOWN` too. A new word was rejected, as old clients would not know it.

A follower that is pushed the log needs no store, so it looked as fit as any, and handing over to it cost a lease with no
leader. Every process already reads the store's id each second. Its probes now say whether the last reading failed or
has hung for 3 s. `STEPDOWN`, SIGTERM and complaints pass over such a node. One that lost the store a moment ago can still be chosen.

`tests/scenarios/failover/stepdown_test.cc` shows all of these.
