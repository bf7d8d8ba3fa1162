# A leader on a slow store, or with a slow way to it, was never replaced

State: fixed

Cost: complaints live longer on a slow store

The independent review of clients' histories found that a leader 1.6 s from the store kept the lead, while every
follower refused `LATEST`. The documents already admitted that an unreachable leader could stay on a store slower than
0.3 s.

The leader gave the listing of complaints 1.5 s and dropped a late one, and a complaint's life of 4 s ran out while the
log that dates it was still being read. The listing now has 10 s, and the life grows by eight times what the listing
took. A leader with no lease no longer counts itself as served, so one follower is enough. A node whose own complaint
took longer than a lease declines, or a store that is slow for all would keep the lead moving.

`Succession.ReplacesALeaderWhoseOwnWayToTheStoreIsSlow` and `Succession.ReplacesAnUnreachableLeaderOnASlowStore` show
them.
