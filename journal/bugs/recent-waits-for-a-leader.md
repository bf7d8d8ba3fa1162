# RECENT waits for the next leader after a busy one has died

State: open

Cost: none yet

The independent test of [the round trip](frozen-clock-stale-reads.md) found it, and that fix caused it. A follower with
no trusted clock takes the store as its witness only if it has applied all of the log. A busy leader nearly always dies
with a last record that nobody has confirmed, so `RECENT` waits for the next fence, and with no candidate gets
`LAGGING`. The documents promise it for 5 s.

The fix stays, since the old bug was a stale answer. No cure has been tried. That record may have been acknowledged, and
with no clock the follower cannot tell how long ago, so it would have to apply it, which L1 forbids.

`UntrustedClock.OpenBugRefusesRecentBehindADeadLeadersLastRecord` shows it.
