# On a slow store, no leader ever regained a lease

State: fixed

Cost: on a store whose requests take over a quarter of the lease, a failover waits for four requests' time, not the lease

The independent test of the fix for [an overwritten fence](minio-read-error-overwrites-fence.md) found it, and that fix
caused it. With no lease, each record took a listing, a create and another listing. On a store 0.4 s away that is longer
than the lease, so it stayed lapsed, and the lead went round for ever.

The test for a lapse used only confirmed records. But a slot can be fenced only by a node that has read the record
before it and waited out that lease, confirmed or not. So the first fix let a create that ends within that time go with no
listing. That left stores from 0.6 to 0.75 s away, as a run with MinIO behind a 700 ms proxy confirmed. There the listings
kept the four places so long that every later record was late too.

The cause was a lease too short for the three requests that end a lapse. A record states its own lease (F2), so a leader
now takes four times the store's time for a request, if that is longer than the setting (F12). L8 is untouched. The time
is the shorter of two requests that did not overlap, so that one stall lengthens no failover. A new leader starts from
what its election measured. Any store under 1 s away is now served, whatever the setting. Past both, the leader takes
no more, since its own way may be at fault and it should yield. It logs the command that raises the lease.

On real processes, 700 ms was then served through a kill. But at 1.1 s the lead still went round, so that the command
found no leader. A node forgot how slow its complaints were whenever it led, and one that had yet to complain counted as
served. It now remembers, and a leader with no lease chooses only among those that have complained.

Considered and not built: looking beside the create, or in the background, which weakens L8. And a longer lease only
during a lapse, with which each late create at 0.7 s would still cost over a second of service, enough for complaints.

`tests/scenarios/availability/slow_store_test.cc` shows it, from 0.3 to 0.95 s. `model/log.pml` has the narrower L8, and fails if the lapse is
judged when a create is sent rather than when it ends.
