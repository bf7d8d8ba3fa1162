# One read of very many uncached keys times out on a distant store

State: not a bug, and now documented

Cost: none

The independent review of the limits left two leads. `HISTORY` of 100,000 tiny versions did not time out: it took 1.0 s on a
store 30 ms away, and 2.6 s at 100 ms.

`EXISTS` of 131,071 random keys, from 200 MB of rows with a cache of 32 MiB, got `UNAVAILABLE` after 7.6 s at both distances. A read
fetches 64 keys at a time, so this one needs about a minute. A node promises to answer within 4 s and the time for the transfer, and
`UNAVAILABLE` is that answer. Letting it run on would break that promise, and clients would time out and send it again.
The limits in `docs/commands.md` now say how many uncached keys fit in one read.

One part was a bug. A read had the longer of its 3.5 s and its time for the transfer, where the promise adds them. It now gains 0.5 s for each MiB that has come, so a store
that sends nothing is given up as soon as before. `BusyStoreReads.GiveAReadOfManyKeysTheTimeForTheValuesThatHaveCome` shows it.
