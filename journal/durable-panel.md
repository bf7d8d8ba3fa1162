# Commits on the panel's disks

## The problem

On a store 25 ms away a commit is three requests in a row, and each has a long tail. [The cheapest commit that the store allows](cheapest-commit.md) still took 120 ms,
so one key could be read and updated about seven times a second. A stall of the store stopped all writes. No change to the log's requests can cure either.

With `durability deputies`, the leader and its deputies sync each batch, and the store gets it later. This entry is about the running path. [Recovery](tail-recovery.md) has its own.

## Options

The first three were weighed on paper or in a throw-away trial, before this was built.

| Option | Verdict |
| --- | --- |
| A second, quick store for the log | 11 ms on a directory delayed by 2 ms. The customer must supply it, and its loss loses writes. |
| A majority of the panel | It hides one slow disk, but the store already does. One disk that was rolled back breaks the overlap of majorities. |
| Raft or a log service | A second election, which the simulator would not cover |
| **Every seat, or else the store** | Chosen. Any one copy is whole, so a takeover needs one live seat, as it did before. The old path is the fallback, and nothing else is needed for a slow or lost seat. |

How batches share a record:

| Option | Verdict |
| --- | --- |
| A slot for each batch, and an object for a run of slots | Pushes and proofs would not change. But read-ahead, marks, listings, collection and `verify` all take names to be consecutive, and that is the code that keeps writes safe. |
| A slot for each object, with a recovered tail inside the next start | A cut in that tail would have no slot to restart from. |
| **A slot for each object, fixed when the batch is closed** | Chosen. A candidate rebuilds the same records, so a cut keeps its slot, and can take effect at once. Only proofs, lateness and pushes had to learn timestamps. |

Followers are pushed a batch when the panel confirms it, and its record again later. That doubles the bytes pushed in this mode. In return the backlog, the relays' changeover
and the repair of gaps still go by slot alone, and a batch that goes astray costs at most a record's interval. Records are [now pushed abridged](far-writes.md#each-change).

## What the design had not foreseen

| Finding | Now |
| --- | --- |
| A record that names a new panel may not be the last that waits. Batches behind it would be on a panel that no candidate looks for. | The panel changes only in a record that holds all that it was given, and it gets no more while that waits (H4). |
| A follower that catches up from records is always 100 to 250 ms behind the pushed batches, so none would ever follow on. | It keeps the newest until their turn. |
| A follower may have applied batches beyond a checkpoint whose records it never got. A jump would take its View back. | It skips the records, and keeps the View. |
| If the end of the log proves nothing, a follower that is cut off from its leader loses `RECENT`. | Each record says which slot was confirmed when its last batch was closed. A slot that was seen missing then proves freshness a record or two later, and the promise stands (H5). |
| In a first stall, writes stopped after 20 s, at 16 MB. They were waiting for the reserve to grow, which needs the store. | They do not wait for it once a record has been on its way for 1 s. A reserve that was 128 MiB ahead would also do, but would make small stores count as full. |

## Wrong guesses

- **Held batches should count as the log moving,** or followers would depose a leader at the end of a stall. They then kept for 30 s a leader that alone had lost the store, while its uploads and checkpoints failed. Two seeds of the simulator showed it.
  The knock at the store already tells the two cases apart, so a held batch now shows only that the leader lives.
- **The order of two lines did not matter.** The judge frees a batch's bytes as it forgets it, and the reaper of expired keys then read them. A scenario of expiry caught that, and for a while it was taken for bad luck with a seed.

## Results

Four nodes ran a tenth of the peak for 15 s on a quiet machine of 32 cores, with their generator and `blob_server --delay-ms 25 --tail 4`:
`varve bench harrowgate --store s3://bench/run --nodes 4 --rows 200000 --documents 500 --rate 0.1 --connections 200 --cache-disk 1GiB --checkpoint-interval 5s --retention 10s`.
Writes carried `MAXTS`. All seats shared one disk, whose `fdatasync` took 0.12 to 0.21 ms. The modes ran in turn, and each cell has every run. No request failed, and no answer was wrong.
The host withheld some CPU in the first run with `deputies`, whose reads of the past were as slow as its writes.

| | `store` | `deputies` | Target |
| --- | --- | --- | --- |
| A write's p50, ms | 114, 115, 116 | 3.7, 3.0, 3.0 | 2, missed |
| Its p99 | 197, 209, 209 | 21.8, 5.8, 5.6 | 6, met in two runs of three |
| `LATEST`: p50 | 1.4, 1.3, 1.4 | 1.9, 1.5, 1.5 | |
| Its p99 | 2.8, 2.7, 2.6 | 15.5, 3.5, 3.3 | |
| A read of the past: p50 | 0.64, 0.60, 0.63 | 0.88, 0.66, 0.67 | |
| All nodes' requests to the store a second | 417, 430, 429 | 191, 189, 193 | 150, missed |
| Records a second | 41, 42, 42 | 10, 10, 11 | |
| Updates a second of one key by eight clients, in `bench/durable_writes.py` | 10, 10, 10 | 467, 520, 510 | 300, met |
| CPU seconds of the whole run | 168, 162, 164 | 233, 231, 233 | |

In one run of that script on a very busy machine, the store was stopped for 25 s. None of 31,955 small writes failed, the longest took 84 ms, and the leader stayed.

**The price is CPU.** Every node now wakes for over a thousand batches a second, where it had forty. The last row includes fifty times as many updates of the one key.

### What is left

- **A write's 3 ms.** A read of the past takes 0.65 ms, and one trip to the leader and its deputies 0.8 more. A write with `MAXTS` makes the trip to the deputies twice: for a vouch before its verdict (M1), and to be synced.
  It also waits up to 0.5 ms for its batch to close. To let the sync stand for the vouch, a verdict would have to be taken back, which was not built.
- **190 requests.** About 75 are for documents, which are blobs in either mode, and 15 for checkpoints. A record costs eight or nine. Records 200 ms apart would about reach 150, and double what the loss of all three disks takes.

## Under faults

With `--deputies 2 --durability deputies`, the fault run kept all 28 promises in each of five runs: four on a directory, where a power cut of the store's disk is among the faults, and one on MinIO. CI has the one on a directory.

The audit first failed in this mode, on MinIO. It never found a lost write or a wrong answer.

| What failed | Cause |
| --- | --- |
| No backup was finished | The recorder did not let a backup use a disk with no journal, unless the store was a directory too. The mode had no part in it. |
| Reads by date got `LAGGING` while the store was stopped, or just after | The checker was wrong. It took a log that goes on to be dated, though the manual says that dates wait for the store. It now judges such a date once the node has applied a batch from after the stop, as it does in any other mode. |
| Followers refused reads for 2 s after a failover | [They waited for locked records](bugs/read-ahead-waits-beyond-a-seal.md). |
| Dates from just before a kill of every node got `ERR` | [Nothing dates a recovered tail](bugs/recovered-tail-blames-the-clocks.md). The checker now allows that for the 0.25 s before such a kill. |
| In its very first run, on an overloaded machine, a failover took 6 s | Not traced |

Of six runs after the backups were mended, four passed. The other two showed the last of the stopped store's dates, the locked records and the recovered dates.
`make audit-durable` runs it. It is not in CI, since it has not yet passed three times running. It would fit there if the two fault stages followed each other and left it five cores.

## In detail, at commit dd5d5e05

### When writes wait for the store

`varve_commit_proof` in `INFO` says what writes wait for now, and `varve status` has a note while that is the store. The leader counts `varve_held_batches`, which are those that its panel confirmed.

| When | Then |
| --- | --- |
| A disk or a deputy is 20 ms late | The record goes to the store at once, and the write is acknowledged by whichever is first. |
| A deputy is lost, or its disk fails or takes over 1 s | The store confirms writes until a record has named another. If the store has stalled too, writes fail. |
| Too few nodes have a sound `--log-dir`, or the leader has none | The store confirms writes. Deputies still vouch for fresh reads. |
| The store is full | The store confirms writes. |
| The cluster's clock leaps by 30 s or more | The store confirms the next write. |
| A value is 4 KiB or more | It is uploaded first, so it fails in a stall. So does a condition on a key that is in no cache. |
| A write has `NOTAFTER` | It first waits for one request to the store, and so do the later writes of its connection. `MAXTS` waits for none. |

A copy of the bucket lacks the writes that only the panel has. `varve backup` reads through the nodes, and has them.
Dates and ages rest on the store's clock, so in a stall they wait as they do with `durability store`.
Nothing dates writes that came back from the seats' disks, so dates and ages that fall among them, or in that outage, can get `ERR`.

### How it works

```
leader    batch 7: all sync, OK    batch 8: all sync, OK    batch 9: a deputy is silent ──────────────────────── OK
store                                                       record with 7, 8 and 9, naming a new panel ── look
```

The leader sends each batch to every seat, and confirms it once all have synced it and all before it. It then applies the batch and pushes it to the followers.
The same batches go to the store later, several in a record, which is confirmed as [any other](sealed-epochs.md#the-gate). Seats then drop them, and followers are pushed the record without them.

A checkpoint takes effect, and anything is deleted, only once its record is in the store. A new panel gets batches only once a record that names it is confirmed,
and that record holds all that the old panel was given. So the last record in the store always names the panel that has whatever follows it.
