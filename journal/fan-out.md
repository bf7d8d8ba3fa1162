# A fan-out that follows the leader's link

## The problem

At 16 nodes the leader sent each record 15 times. Between machines that was 57 MB/s for a log of 3.8, on the link that also carries every write and upload.
On one machine it was the limit on loading. A profile of the leader's protocol thread in a bulk load of 16 nodes, on a busy machine, had:

| | Share of the thread |
| --- | --- |
| OpenSSL | 30% |
| `sendmsg` | 20% |
| Copying, in all | 13% |
| Applying records | 13% |
| Judging and sealing | 7% |

So [TLS](peer-links.md) costs a load what it does because each byte is encrypted 15 times. At the peak a follower spends about 3% of its time in OpenSSL.

## The options

| Design | Verdict |
| --- | --- |
| Always feed four | At the peak on one machine it [changed nothing](fresh-reads.md#measurements) that three runs could show. But 11 followers would then wait whenever one of four was paused, for a link with room to spare. |
| Sign each record once, and send it in the clear | On paper. It saves the encryption and not the sends or the link, and adds a second kind of link. |
| Feed fewer while the link is full | On paper. Relays empty the link, so it would swing, with a queue at each swing. |
| **Feed fewer from when it fills until the log's rate has halved** | Built: `cluster/leading/fan_out.h` |

The link counts as full by the signs that [already slow the leader's writers](narrow-leader.md): most of its sockets have held unsent bytes for 50 ms, or half
of the followers' probes queue for that long. It also does if pushes to all would pass 400 MiB/s, which is about half of the thread. The leader then feeds the square root
of its followers, and at least four, so that no relay sends more than it does. Uploads can fill a link too, so it tries all again after 10 minutes.

## The result

In simulated time, 16 nodes' leader has a link of 8 MB/s (`NarrowLeader.FeedsFewFollowersForAsLongAsTheLogIsHeavy`).

| The log | Pushes, against the log | Writes |
| --- | --- | --- |
| 0.2 MB/s | Over 15 times | |
| 1 MB/s, from 3 s on | Under 4.1 times | All commit, within 30 ms |
| 0.2 MB/s again | Over 15 times | |

It has not run between machines. A million rows loaded into 16 nodes in 3.6 to 4.4 s with it (5.7 s once, as the host withheld 1.6 cores), and in 4.6 to 6.5 s before.
But those were two hosts, and other changes came between, so its gain alone is not known.
