# What came of the leads

Model-made tests and a review of 0.3.0 left these leads untried. A trial is on real processes unless its row says otherwise. Most ran once, on a busy machine, so "did not show" is weak evidence.
Where a row says only how a bug is tested, its page has the rest.

## Could lose data or answer wrongly

| Lead | How it was tried | Outcome |
| --- | --- | --- |
| False 404s in `backup` | MinIO with drives away in turn; then 63 backups in the trial below | Fixed: [an older backup restored](bugs/hidden-root-restores-an-older-backup.md), [a store replaced](bugs/hidden-store-taken-for-empty.md). In the trial 41 exited with 1, and the store verified and restored right. |
| False 404s in `CollectRoots` and collection | A proxy missed 2% of gets and looks, and emptied 30% of listings: 6,800 lies over 2,833 checkpoints | [Fixed](bugs/false-miss-stops-nodes.md) before the trial. Every key was right after it, and `verify` passed. |
| A false 404 in `LoadOrigin` | A proxy hid `origin` | [Fixed](bugs/false-miss-stops-nodes.md). From reading, a cluster that an earlier release restored still depends on that object. |
| A pool of several MinIO servers | Restarts and cut links | Fixed: [two leaders](bugs/false-miss-loses-writes.md), [no leader](bugs/unhealed-latches-hold-up-a-failover.md) |
| Power cuts in an election | A pool's disks, and the models | Fixed: [a sync of the wrong set](bugs/probe-syncs-another-erasure-set.md), and [two cuts](bugs/two-power-cuts-in-an-election.md), which was never shown on real processes |
| A damaged delta in mid-chain | The fifth of ten was damaged | No new node started, for up to 10 checkpoints. [Fixed.](bugs/damaged-delta-found-by-chance.md) |
| A batch is checked only once durable | Simulated, with a planted bug | [Fixed.](bugs/unsound-batch-reaches-the-log.md) No input is known to cause it. |
| Tokens in a stall of over 210 s | A test of the clients | [Fixed](bugs/token-expires-in-a-stall.md) |
| A resent `config_set` | A stand-in node | [Fixed](bugs/python-setting-lands-after-success.md) |
| Closing the Python client from another thread | A test of the clients | [Fixed](bugs/python-close-abandons-write.md) |
| ioredis loses its `MULTI` | The same | [Fixed with `require-multi`](bugs/ioredis-loses-multi.md), and open without |
| redis-py's `transaction()` after a lost reply | A relay dropped the reply to `EXEC` | It applied twice, as with Redis. [Open.](bugs/redis-py-repeats-a-transaction.md) |
| A Python snapshot after `NOPIN` | Its node was paused | [Fixed](bugs/python-pin-is-not-taken-again.md) |
| An age ahead of the clock | About 14,000 ages across steps of the clocks; then the seed was traced | [The checker was wrong.](bugs/age-seems-ahead-of-the-clock.md) |

## Could stop or refuse

| Lead | How it was tried | Outcome |
| --- | --- | --- |
| `IsLeftOutBySeal` trusts a start that was passed over | A unit test only | A false rollback. [Fixed.](bugs/passed-over-start-taken-for-a-rollback.md) |
| A jump during `MarkLostHistory` | Only read | No way was found. Only a client's request or the follower causes a jump, and neither has begun. |
| Files that `takeover` leaves as root | `takeover`, `serve` and `verify` as root, on another user's store | The first two shut that user's node out. [Fixed.](bugs/root-leaves-files-that-nodes-cannot-read.md) |
| Abandoned large writes hold memory | Read, and given a test | [Fixed](bugs/abandoned-values-stay-in-memory.md) |
| S3 takes too many descriptors | The same | [Fixed](bugs/s3-connections-pass-their-share.md) |
| `UNPIN` does not end compaction's pause | Simulated. A pin also kept a real store full for 4 minutes, twice. | [Fixed.](bugs/urgent-merges-keep-store-full.md) Writes came back 2 and 3 s after `UNPIN`, but no step had failed, so the pause itself was not met. |
| SIGINT on a hung directory | A preloaded library hung the store's calls | The node stayed. [Fixed,](bugs/hung-store-keeps-a-node-from-exiting.md) unless the directory's very opening hangs. |
| `ReadAhead::PutBack` holds room for 40 s | Only read | Left. The room is the pool's for reading ahead, and a scan that finds none is only slower. |
| A slow change of leader, on a 600 ms store with a lease of 8 s | Three nodes on MinIO | All served writes again 22 s after a `STEPDOWN`, and 23 s after a kill. It is [the cost of an election](bugs/failover-takes-thirty-requests.md), by its size. It was not traced. |
| Refused dates after a stop of all nodes, a pause of all, or a `STEPDOWN` | Each three times, on a directory, on MinIO, and on MinIO 0.2 s away | Did not show with [exact dates](exact-dates.md): all 7,569 reads were served, and right. |
| A cluster fills a MinIO of three drives | Six fillings | Four changed the leader. [Fixed.](bugs/full-minio-taken-for-an-outage.md) |
| SIGTERM to every node at once | A leader whose successor was paused | It drained for 7 s. [Fixed.](bugs/handover-lengthens-a-drain.md) |
| `LAGGING` in seed 15027039 | A node started during its leader's pause | [Known, and open](bugs/stalled-log-taken-for-freeze.md) |
| The ride's watchdog | Read, and given a test | [Fixed](bugs/ride-watchdog-off-after-a-pause.md) |
| A thread for each lookup of a name | Lookups of 5 s, with no limit on threads | [Fixed](bugs/slow-lookups-keep-followers-out.md) |
| A failed `epoll_ctl` aborts | Read, and given a test | [Fixed](bugs/refused-watch-aborts-a-node.md) |
| "Nothing was taken over" after a claim | Only read | A record that lands after the claim no longer gives it, since `takeover` [outwaits the panel](bugs/takeover-of-a-live-panel.md). |
| `use_count()` orders nothing | A unit test under ThreadSanitizer | [Fixed](bugs/view-reused-without-ordering.md) |
| Empty folders under `log/` | Failovers on a directory | [Fixed](bugs/empty-log-folders.md) |

## Had not been tested

| Subject | How it was tried | Outcome |
| --- | --- | --- |
| Load with TLS and a password | Six clients counted, wrote and read back 14,523 times, through 22 kills, stops and pauses of the leader | No wrong answer |
| The peer port | 1,000 connections sent junk, and 500 stayed silent. None knew the secret. | The lead did not move, and a new node joined in 0.2 s. |
| Generations of 256 MiB, and merges of several steps | About 1.9 GB of writes to 800,000 keys, with three kills of the leader | Every key was right, and `verify` passed. |
| A full disk in a migration | Stores that 0.1.0 and 0.2.0 had filled. None filled up midway. | That of 0.2.0 was upgraded. That of 0.1.0 has no reserve, which is [still open](bugs/full-store-without-leader.md). |
| A full disk in a resumed backup | A first backup was killed once it had saved its progress, and its disk was filled | `FULL`. With room it went on from there, and restored to the same digest. |
| Real systemd | Not tried: the machine does not run it | |
