# Single connections waited 4 to 6 s after some failovers

State: not reproduced

Cost: none

The runs on separate machines showed it. [An earlier search](../failover.md#single-connections-waited-6-s) got 4.5 s from a network that
drops bursts of large packets, with the replies stuck in TCP's backoff. That is still the likeliest cause. This search looked for one in Varve,
with five real processes on loopback and a directory, each with two clients that wrote and read.

| Tried | The longest wait on another node |
| --- | --- |
| 8 kills, 8 pauses and 8 SIGTERMs of the leader | 1.15, 1.28 and 0.10 s |
| The same with `--store-delay 30ms` | 1.60, 1.80 and 0.66 s |
| `complaints/` removed before half of those | No longer. A dead leader needs no complaint, and [the folder is made again](empty-folder-removed.md). |
| Three nodes, and nine clients that each sent two commits of 10,000 values of 4,000 bytes | 0.69 s, with no election |

So nothing waited that long without packet loss. The loads were light, and a leader that is cut off while `complaints/` is missing was not tried.
Three causes of long failovers were fixed meanwhile, and any could have played a part:
[unconfirmed records](unconfirmed-records-delay-failover.md), [a successor without the store](stepdown-err-after-move.md) and
[a search for roots](root-search-starts-again.md). There is no test, since nothing shows it.
