# After a pause, a leader never regained its lease while listings were slow

State: fixed

Cost: a leader that dies just after a lapse is waited for three listings' time, if that is over a lease

The second independent review of the core found it, with listings of 1.5 s and quick creates. The listings of L8 caused it, as they
did [on a slow store](lapsed-lease-never-regained.md). That fix timed only creates. A record that will need listings now
states a lease that covers them. Other records do not, so slow listings lengthen no ordinary failover.

`SlowListings.DoNotKeepALeaderFromRegainingItsLease` shows it.
