# A failover takes up to two leases if the leader's records land unconfirmed

State: open

Cost: none yet

The simulator found it, and still excuses it. A leader whose creates land, but whose replies are lost, sends heartbeats
until its four places are taken. Each starts the others' wait again: 1.6 s in all, where a dead leader costs 1.2.

Sending a heartbeat only when none is in flight would cure it, but a lease would then need a store twice as quick. That
was judged the worse trade, and was not built.

`Succession.OpenBugWaitsLongerForALeaderWhoseRecordsLandUnconfirmed` shows it.
