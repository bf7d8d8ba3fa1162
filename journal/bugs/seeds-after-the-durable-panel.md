# Fresh seeds that fail since the durable panel

State: open

Cost: none yet

**Found by** the simulator at 3543f30f: 53 of 80,000 fresh seeds. None lost a write. A seed replays only on that commit. None of these was traced.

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

**Test.** None but the seeds.
