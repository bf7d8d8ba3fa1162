# Fresh seeds that fail since the durable panel

State: mostly fixed. Twelve rare refusals and two wrong dates are open.

Cost: none yet

**Found by** the simulator at 3543f30f: 53 of 80,000 fresh seeds. None lost a write. A seed replays only on that commit.

| Option | First seed of each 10,000 | Failed |
| --- | --- | --- |
| None | 394218509, 54232960, 735047288, 26263362 | 6, 6, 0, 2 |
| `--durable` | 837173488, 115365442 | 11, 15 |
| `--deputies` | 276659008 | 9 |
| `--failing-minio` | 631406090 | 4 |

All but six of them ran `durability deputies`.

| Failure | Seeds | Examples |
| --- | --- | --- |
| **An age was older than its connection's past allows.** The store was slow, and all clocks leapt 4 hours. It had no durable panel. The holds of late batches had [just been changed](disputed-line-loses-its-hold.md), so start there. | 1 | 26266898 |
| `ERR` for an age, with no excuse. Most say that the clocks leapt or disagreed, perhaps because nothing dates a recovered tail. | 27 | 394219356, and with no durable panel 394220009 and 26268920 |
| In a lasting partition, no node that most reach leads, or the lead keeps moving. All had a durable panel. | 19 | 54234827, and 837174143 with `--durable` |
| Another refusal with no excuse | 6 | 394223932, 54233659, and 631415583 with `--failing-minio` |

The nine examples were traced. The other seeds were not run again, since a change of schedule redraws them.

| Seeds | Cause |
| --- | --- |
| 26266898 | [A joined line delayed ages](joined-line-delays-ages.md) |
| 394219356 | [Nothing dates a recovered tail](recovered-tail-blames-the-clocks.md). That refusal stays, with another error. |
| 394220009, 26268920 | [Joined lines renewed a doubt](joined-lines-renew-a-doubt.md) |
| 54234827, 837174143 | [Held batches overflowed each new link](held-batches-overflow-a-new-link.md) |
| 54233659 | [Deletes of expired keys took room in the queue](expired-keys-fill-the-queue.md) |
| 631415583, and 536755916 at 497ee029 | Probably [a scan of memory that timed out at once](scan-of-memory-times-out-at-once.md). They were not run again with that fix. |

These are open. None gave a wrong answer.

| Seed | What happens |
| --- | --- |
| 394223932 | One candidate's claim replaces another's, and it then loses at the door. The other would claim again at once, but is killed, so the first waits a lease. The checker takes the claim that stands for the one that was awaited, and so does not see that the kill excuses the wait. |
| 774952806 at 6a8b6483, with `--durable` | With a backlog of 174 bytes and relays, a split of 46 ms comes just as a follower's client sends `CHECKPOINT`. The follower jumps to that checkpoint, and answers `UNKNOWN`. It had probably lost its relay, which the checker takes for no excuse. |
| 536756045 at 497ee029, with `--failing-minio` | Creates fail, and candidates cut three elections short in a row. Two writes get `UNKNOWN`, and the excuses cover only 2.4 s of their 3.5. Not traced further. |
| 261240276 at 73913198, with `--durable` | A follower and its leader are frozen for 3.5 s with their clocks. The follower then reports a lag of 7.3 s, and refuses reads. It seems to count the freeze twice. |
| 740369372 at 8473f81c, with `--durable` | Wall clocks are 12 hours apart, and both nodes are frozen and killed. The next leader takes its clock to have lost 6 s, and refuses a write whose `MAXTS` is not due. Not traced further. |

After the fixes, fresh seeds ran on the newest commit, from 4da2b2f9 to 8473f81c. Six of the failures came from a new index's flush, which is mended. The other five are in the tables above.

| Option | Seeds | Failed |
| --- | --- | --- |
| None | 10,800 | 0 |
| `--durable` | 22,800 | 5 |
| `--deputies` | 5,400 | 0 |
| `--failing-minio` | 5,400 | 6 |

At 61c955f8 none of 18,000 more failed: 6,000 from 618209007, 8,000 with `--deputies` from 129952227, and 4,000 with `--durable` from 719393845.

## 100,000 more

These ran at 72a658e3, but for the first row, which ran at 527a2706. The code that the simulator runs is the same in both. Nine failed, none by a lost write, and all nine are open.

| Option | First seed | Seeds | Failed |
| --- | --- | --- | --- |
| None | 410000001 | 24,000 | None |
| None | 420000001 | 28,000 | None |
| None | 450000001 | 18,000 | 450000919, 450000923 and 450006488 refuse a write as late, for more time than the clock had lost. 450001513 gives `LAGGING`, and 450004459 `UNKNOWN`, with no excuse. |
| `--deputies` | 440000001 | 12,000 | None |
| `--durable` | 430000001 | 12,000 | **430007131 and 430010389 [answer a date wrongly](wrong-dates-before-a-crash-of-all-seats.md).** 430001190 still gives `NOLEADER` after the faults have ended. |
| `--failing-minio` | 460000001 | 6,000 | 460000456 gives `OVERLOADED` with no excuse. |

The seven refusals were not traced.
