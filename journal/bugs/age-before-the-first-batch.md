# At a cold start, an age is counted before the first batch says that it cannot be

State: fixed

Cost: if a new leader's first batch takes several records, a read by age may wait for the last of them

**Found by** the simulator, at seed 20069694.

**How it showed.** Every node was down for a minute, and the one that came back had a wall clock an hour slow. For a moment, `-15s` gave the
state of 15 s before the power cut.

**Cause.** The first batch says that the time without a leader is unknown. If it takes several records, the first of them already proved
the lead. That was also taken to mean that the View told of all lost time, so reads by age went ahead. It takes a batch of over 1 MiB on a real node.

**Fix.** A proof of the lead moves `timed_at` only once the View has all of that leader's first batch, on the leader and its followers alike.

**What lost.** A leader that started cold vouched for nothing until that batch was confirmed. That held up more than ages, and seed 85069313 then
got an early `OVERLOADED`. The likely reason is that writes got their deadlines from a View with no leader's clock.

**Test.** `AgesAtAColdStart`, on the leader and on a follower, and the seed.
