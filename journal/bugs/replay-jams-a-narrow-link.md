# A node on a narrow link never finished replaying the log

State: fixed

Cost: None where a poll of 32 records takes under 3 s. Elsewhere a poll asks for fewer.

**Found by** the third independent review of the core.

**How it showed.** A leader died with 80 MiB of log since its checkpoint. A node with 16 Mbit/s to MinIO applied 24 MB of it and then nothing more,
while it kept the link full. Nobody led. The limit was about 27 Mbit/s.

**Cause.** The tailer asked for 32 records at once, whatever their size. They shared the link and ended together, after the follower had given
up the poll at 10 s. The gets ran on, and the next poll queued 32 more behind them.

**Fix.** A poll asks for what the last one shows the link to carry in 3 s, and always for 1 MiB, so that a store that is only distant is read as before.
After a poll that is given up, the next reads one record. That came with [the twins on a narrow link](twins-outlast-a-narrow-uplink.md), and by itself
it loses a whole poll each time the read-ahead has grown again. One poll can still be lost where large records follow small ones.

The review's case now takes a write after 54 s, of which the link needs 44 s, and fetches 84 MiB.

**Test.** `NarrowStore.IsReplayedAtTheSpeedOfTheLink`. The simulated store gave each request a link of its own, so no scenario could show this. `SimStore::Narrow` makes them share one.
