# A failover takes up to two leases if the leader's records land unconfirmed

State: fixed

Cost: a write that comes while a create is overdue waits for one more create. A follower reads the store after a push is late by three eighths of the lease, not half.

The simulator found it, and had two excuses for it, which are gone. A leader whose creates land, but whose replies are
lost, sent records until its four places were taken. Each started the others' wait again: 1.6 s in all, where a dead leader costs
1.2, and longer still if writes came slowly.

Sending a heartbeat only when none is in flight was rejected, since a lease would then need a store twice as quick. But
nothing behind an overdue record can be confirmed before it is. So the leader sends no batch while one has waited a
sixteenth of the lease and twice the store's recent time (F12). A store that is merely slow keeps all four places.

A wrong guess: that this was all. It left 1.35 s, since followers of an idle leader let half a lease pass before they
looked for its last record, though a heartbeat is due each quarter.

`Succession.WaitsNoLongerForALeaderWhoseRecordsLandUnconfirmed` and `NorForOneThatGoesOnTakingWrites` show it.
