# Sharing a leader's narrow link

The scenario `LeavesTheLeadersOwnWritersAFairShare` floods two followers and runs a bulk writer on the leader, whose link
carries about 1,450 rows a second. In every second after the first two, followers must commit over 1,000 rows, and the
leader over a sixth of theirs. It passed on seed 1 by luck. It failed on about 47 of 60 seeds, with followers' commits as
low as 0 a second. All figures here are from the simulator.

## Causes

Printing each node's windows every 100 ms showed that the write windows could not see the queue of pushes. Queues reached
0.5 to 2 s. A record of 512 KiB is compressed, and the scenario's values compress a thousandfold, so a large burst was
nearly free and taught the windows that the link was wide.

| Cause | Fix |
| --- | --- |
| A follower whose pushes were late read its verdicts from the store, and sent more. The link window's probe is answered before the writes ahead of it are pushed, so it held little. | A commit keeps its room until its record is pushed, and that wait counts as queue. |
| Behind a relay, a follower's clock does not come behind the pushes. And no follower counted the time that its own record took on the link, so the one with the largest bursts saw the least delay. | The age of the oldest probe that still waits for its reply, or for the pushes before it, counts as queue. |
| A window sent at once shares a record, is freed at once, and is sent at once again. A second's commits swung by 250. | While there is a queue, a follower spreads its window over the round trip. They now swing by about 15. |
| The leader's round trip is 20 ms, and followers' reports take over 100. One low report grew its window from 2 KB to 500 KB. | Once most links have been full for 50 ms, the time that they stay full counts as delay. |
| Commits sent through the leader's window used up its share, so it got a sixth exactly, and as often just under. | The share comes on top of the window. |
| Links drain unevenly. When the first cleared, the other was taken for one slow follower, and its relay's children went back to the leader. That made three copies of each push. | Links count as backed up for 200 ms from the last look that found them full, not from the first. |

## Trials

Each row gives the seeds that passed. These changed one thing at a time in the old code:

| Trial | Passed |
| --- | --- |
| The leader's window grows at most e-fold in 100 ms, or in 300 ms | 2 of 10, 1 of 10 |
| The link window scales a burst's credit by the time that it took | 0 of 10 |
| Followers' write windows count the push delay. The leader's writer starves them. | 0 of 8 |
| A paced link window, with the cap on growth and the scaled credit. It recovers late from the first second. | 3 of 8 |
| Followers keep the room until the push | 0 of 10 |

These built on the last of those:

| Trial | Passed |
| --- | --- |
| The share on top, and the leader keeps its room for the reported delay | 0 of 10 |
| The share on top, and the leader's window does not grow while links are backed up | 2 of 10 |
| The same, counting how far a relay is behind the leader's replies | 13 of 20 |
| The same, counting the oldest probe's age instead | 46 of 50 |
| With that age, the leader's window only shrinks while links are backed up, and allows no queue | 48 of 50 |
| With that age, the time for which links are full counts as delay, and the share is on top | 41 of 50 |
| The same, after 100 ms of full links, and backed up for 200 ms from the last look | 56 of 60 |
| The same without the share on top | 51 of 60 |
| The same with the share on top, and pacing | 59 of 60 |
| Pacing and the probe's age, but room freed by the store's verdict | 51 of 60 |
| Pacing, after 50 ms of full links, whose time counts once, twice, **four times** or ten times | 94, 99, **100** and 100 of 100 |

The final code passes 100 of 100. `OutOfTheLeaderSlowsWritersBehindRelays` had failed on 8 of 20 seeds, and now passes 10 of 10.

The window that only shrinks was simpler, but real sockets are backed up for a moment in any burst, and each such moment
would have cut a healthy leader's window to 32 KiB for 200 ms. Admitting commits only while the links have room was not
built, for the same reason, and because it gives the leader a third of the link.

## The price

These figures predate the last change, which concerns what counts as distance.

With the bulk writer nearly alone on the narrow link, the leader used to commit 5 to 3,300 rows in a second, and other
writes waited up to 2.3 s. It now commits 970 to 1,090, and they wait 50 ms. So it leaves about a fifth of the link idle.
Counting full time once would give about 1,130 rows, and ten times about 960.

## Wrong guesses

- **That a late push always means a queue.** With 100 ms between nodes, relays' hops counted as one, and a healthy cluster's
  commits fell by up to 94%. Late pushes and probes now count only while the leader says that its links are backed up.
  Also keeping the room only then passed 89 of 100, since the word comes late in the first second.
- **That pacing alone would do.** With no share on top it made the leader's commits a sixth so exactly that only 7 of 20 passed.
- **That followers' reports could stand in for the leader's own look at its links.** Holding growth while they report over 10 ms
  passed 3 of 10, against 7 of 10.
- **That pacing could not hurt a link that is narrow inwards.** After a stall the queue now grows gradually, the lesser of two
  trips' times lagged behind it, and late writes took the link: 94 commits in a second, of 280. After a miss, the time to
  allow is now twice the last trip's.

## On the main job

With 5 million rows and 65 s, run in turn with the first release three times each, the whole benchmark took 2,089 to 2,133 CPU
seconds against 2,124 to 2,196. That is all of this release's changes together. A follower's lag had peaks of 29 to 44 ms in single
seconds, which the first release's runs did not show. The cause was not traced.
