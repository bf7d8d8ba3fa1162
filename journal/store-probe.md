# Racing the start-up probe

The probe created a name twice, one after the other. MinIO with two pools passes that, in 100 of 100 tries,
yet lets two creates that arrive together both succeed. My reading is that each looks in every pool, finds
nothing, and picks a pool at random, with no lock that covers both.

All figures are from MinIO 2025-01 on loopback, on a 32-core machine with a load average of 50 to 180.

## The shape of a race

The share of races with more than one winner, from 96 to 384 races each:

| Racers | Races at a time | Two pools of four drives | Two pools of two, on one core |
| --- | --- | --- | --- |
| 2 | 1 | 10% | 9% |
| 2 | 16 | 32% | 47% |
| 3 | 10 | 50% | 73% |
| 4 | 1 | 37% | 8% |
| 4 | 8 | 60% | 76% |
| 8 | 4 | 72% | 75% |

I had expected races side by side to spoil each other's timing. The opposite is true: a lone racer often
finishes before the next is read, while a busy server interleaves them. One pool had no double winner in 1,200 races.

## The count

With four racers and eight races at a time, in four heats:

| | Races | Caught | Fewest in one probe |
| --- | --- | --- | --- |
| One prober | 4,800 | 57.5% (the worst heat, 55%) | 10 of 32 |
| 16 at once | 2,560 | 66% | 13 |
| The server on one core | 1,600 | 81% | 21 |
| Both on one core | 960 | 84% | 23 |

Thirty-two races miss less than once in a million at any rate from 35.1%, and about once in 10^11 at 55%, if
races are independent. The margin is for other machines. It does not cover pools so unequal that nearly
every object goes to one, nor a pool that is added while nodes run.

## The cost

Median milliseconds for a probe, before and after:

| Store | One prober | 16 at once |
| --- | --- | --- |
| A directory | 21, 120 | 29, 437 |
| A directory with a 60 ms delay | 324, 426 | 327, 447 |
| MinIO, one pool | 27, 273 | 84, 1,215 |
| The same with a 60 ms delay | 329, 659 | 328, 3,167 |

The round trips are still five. The rest is the server's work: starved of CPU, this MinIO answered 500 to
1,700 creates a second. At the low end, 16 probes at once held a running leader's write for up to 0.8 s, and 64 for
3.6 s. Smaller heats would queue less, but the first table shows that they catch less.

## A full store

A node must start on a full store, or nobody frees it. Two ways were not built:

- A record of an earlier pass. Stores that 0.1.0 wrote have none, so an upgrade could not rescue a full one.
- Empty objects. MinIO refuses those too, and a racer whose reply was lost could not tell whether it had won.

So the node starts, probes again until there is room, and exits if the store fails. Until then it trusts the
probe that `init` or `restore` ran. That is wrong only for a store that is full and also unsafe.
