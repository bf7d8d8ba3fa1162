# Review of `durability deputies`

A model-made review, on real processes, by a reviewer that wrote none of the mode. It found two silent losses. One is fixed, by the reviewer. The other is open, and needs a fault on all three disks.

## Method

Five nodes shared four cores of a busy machine, with a checkpoint every 3 s. They reached `blob_server` or MinIO through a proxy. It could hold requests, hold only PUTs, hold replies, close connections,
do so to chosen nodes, or deliver a dead leader's PUTs after its successor had begun. For power cuts each `--log-dir` was an ext4 image, shut down without a flush. Each cut checked that an unsynced file had gone.

Eleven writers sent about 500 writes a second: puts, two-key commits, deletes, counters, expiries, deadlines, and values of up to 20 KB. Five readers read `LATEST`, `RECENT` and the past.
Two consumers followed `CHANGES`, and one client made pins, cursors and digests. After the last fault, the whole history was read back and compared with every request and reply.

In all, 14 runs had 91 faults, 145,000 acknowledged writes, 55,000 reads and 11,000 pages of changes. Seven runs, with 24 faults, came after the fix.

## Promises

| Promise | Result |
| --- | --- |
| An acknowledged write keeps its timestamp. A refused one never applies, and none applies twice or in part. | Held, but for the two losses |
| `LATEST` covers every acknowledged write, `RECENT` is at most 5 s old, and timestamps rise | The same |
| A read, a digest or a page of changes never changes. Pins and cursors last. | The same |
| No small write fails in a stall | Held: 8,743 were acknowledged in 24 s |
| One live seat is enough, whatever disks the others bring | Held twice |
| So is one current disk, if all are back | Held with old, zeroed, random and bit-flipped halves on the others |
| An empty disk is no answer | Held, and so for a truncated one, another node's, a damaged `holders`, and three damaged ones. Putting the true disks back lost nothing. |
| `--accept-loss` names what is lost, and refuses it | Broken by a leap of the clocks, and fixed. Otherwise `GETAT`, `RANGE`, `DIGEST`, `CHANGES`, `PIN`, `CURSOR SET` and `READAT` all got `TOOOLD`, as did both consumers. |
| With too few `--log-dir`s, or a bad disk, only the store confirms | Held for full, failed, hung and deleted disks |
| Once the setting `store` has answered, the store has every write | Held, with every node killed and every disk wiped just after |
| Backups and `verify` | Two restored backups, both made after an accepted loss, had the cluster's digest. `verify` passed after every run. |

Nothing was lost through `kill -9`, `SIGSTOP`, `SIGTERM` or `STEPDOWN`, of the leader, deputies, all seats or all nodes, mostly with 0.6 to 2.2 s of writes on the seats alone.
Nor was anything through 29 power cuts, of which nine took the store's disk too (MinIO or a directory), nor through five kills of every node in a row while they recovered.

## What broke

1. [A leap of the clocks put lost writes outside the span that a takeover named](bugs/leap-puts-lost-writes-outside-the-named-span.md). Fixed.
2. [One old disk lets a candidate pass over damage to the others](bugs/old-disk-vouches-for-damaged-ones.md). Open. H7 assumes a current disk, but the manual did not name this case. It now does.

These were surprising, though no answer was wrong:

| Seen | Done |
| --- | --- |
| A panel that was only cut off from the store acknowledged 10,480 writes, most of them while `--accept-loss` waited. All were lost, and all were named. | The manual says to stop it first |
| A paused follower that had applied lost writes did not exit, as H9 said it would. By the code, it jumps to a later checkpoint, which drops them. | H9 and the manual say so |
| After a backup at a lost timestamp, the next is refused as "another cluster", with no word of the loss | The manual says what to do |
| If every seat is wiped just after the setting `store` has answered, the last record may still name a durable panel. `--accept-loss` is then needed, and names a span in which nothing was lost. | Nothing |

The checker was wrong once: it called three writes lost whose expiry lay before their commit, which deletes the key. It now requires such a key to be absent. Nobody else has checked that change.

## Not tried

Cuts of the network between nodes; several machines; Amazon; the full peak; a tail near 64 MiB (the largest `--log-dir` had 28 MB); one deputy, or three; a full store; reads by date or age;
clocks that are frozen or step back; torn sectors; seats at new addresses; `--accept-loss` with some disks left; a horizon that passes a lost span; a mix with 0.4.0.
The driver was a throwaway script, and is not in the repository.
