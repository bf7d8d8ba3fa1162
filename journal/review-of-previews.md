# A review of previews, larger records, the search for a tail, and parts on owners

A model-made review, by a model that wrote none of them. It found no lost write, wrong answer or crash. The machine was very busy, so no time was judged.

## What held

Seventeen runs of 30 to 45 s each had 3 to 5 real nodes, and the blob server 25 ms away. Each commit rewrote 150 to 1,500 keys and added to a counter.
Every reply to `GETAT`, `RANGE`, `HISTORY` and `CHANGES` was checked against the commits' timestamps, and `LATEST` against all earlier replies. Fifteen runs ended with digests and `verify`.
In all there were 9,100 commits and 180,000 reads, and followers staged at least 6,800 records.

| Area | Tried |
| --- | --- |
| Previews | Kills, pauses and handovers of the leader, and kills and pauses of followers. An index, a cut every second, relays, and two jumps to a checkpoint. Two runs under TSan, and one under ASan. |
| 0.4.0 | As leader and follower in five runs, two of them with relays. Two had commits of 4 and 5 MB of keys, and then 0.4.0 alone read and verified the store. |
| `durability deputies` | Four runs, with changes of the setting under load, relays, and three kills of every node |
| Parts on owners | Two runs with disks of 8 MiB. Owners were killed and paused, and the leader took 68 parts back. |
| Tails | 22 mixes of current, old, zeroed, shortened and damaged disks, after every seat was killed. In 13 a node led with every write. In 6 none led until a current disk was back, and then nothing was lost. In 3 a file was cut short, which counts as an empty directory, so none led. |
| The main job | 200,000 rows on 4 nodes, with the leader killed: 684,310 answers, none wrong |

One run's `verify` named five missing tables. It had been run by mistake while the nodes were up, and that store was not kept. With no fault at all, `verify` beside a load
does the same, and passes once the nodes have stopped. It does not always say that the store is changing.

The estimate in `DBSIZE` counts staged keys. No read of rows showed one.

**Not tried:** cuts of the network; a relay that is known to be 0.4.0; a kill that is known to fall between two slices, which only the simulator has; a full store or a full ingest with the larger sizes; `--accept-loss` on mixed disks.

## The changed checks

| Check | Verdict |
| --- | --- |
| `SeatDrive::Damage` | **Less strict.** It no longer leaves a gap in entries that no later one shows all seats to have synced. The product now may need an operator there, even with one sound and current disk, and [the entry on recovery](tail-recovery.md#a-change-of-leader) says so. `SpoilEveryDisk` checks that such a loss is never silent. But it accepts any refusal, so no random run shows that a node leads when other seats can fill such a gap. It also takes 30% of the runs that lose a durable panel. |
| The audit's `_recovered` | **Less strict,** with a durable panel only. It allows `ERR`, and never a wrong answer, for dates in the last 0.25 s before every node was killed, plus any stall, up to 5 s. It does not ask whether there was a write. The manual names this limit. |
| The audit's `_awaits_the_stores_clock` | **Less strict,** with a durable panel only. It allows a refusal of the dates that `durability store` could not serve either. |
| `CopyWasOvertaken` | Stricter. A write no longer excuses itself. |
| The tests of backups and feeds | As strict. Each keeps its old form under `scan`. One expected failure is now a plain test. |
| `budget_test` and `flight_window_test` | As strict. 576 MiB is the same midpoint as 448 was, and a window four times as large takes two more doublings. |

## Two later fixes

These were read, and not run.

| Fix | Finding |
| --- | --- |
| [A doubt ends at later commits](bugs/doubt-holds-the-horizon-at-a-handover.md) | No fault. An age passes a doubt only at the close of a batch that was closed after the confirmation, and dates that are not disputed do not use the doubt's end. It rests on the timeline's bound for that batch. |
| [`PURGE` and shared values](bugs/purge-misses-a-value-beside-a-shared-one.md) | No fault. Versions that share a pointer are neighbours among a key's pointers, and a false match only drains one more blob. |
