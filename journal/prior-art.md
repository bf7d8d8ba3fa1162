# Prior art

How other engines pin, adopt and retire checkpoints, and what Varve took from each. Only sources that
were opened are listed; for the issue threads, that means their descriptions.

## WiredTiger's layered tables

`src/cursor/cur_layered.c`, as vendored in mongodb/mongo. This is the design that Varve starts from: a
private ingest table over a shared stable one.

- A follower's cursor looks up the newest checkpoint's name and then opens it, and retries if that
  fails. Those are the two steps between which a pickup and a prune can run. Varve takes one View in one
  step (V1).
- To move to a newer checkpoint, a cursor copies its position into it. If the key is gone there, an
  assertion requires that the cursor was on the ingest side, and a cursor that is on the stable side does
  not advance at all. Varve keeps no position in any layer (V4).
- A delete in ingest is a special value, so values that begin with those bytes are escaped. Varve's rows
  have a kind.
- The leader and the followers open the stable table differently, and a change of role reopens cursors.
  Varve's leader applies its log exactly as a follower does.

## Others

| Source | What happened | What Varve does |
| --- | --- | --- |
| RocksDB, pull request 11784 | A read's timestamp was tested against the history limit before its files were pinned. The limit moved into the pinned bundle. | The horizon is in the View (V1). |
| RocksDB, issue 9106 | Compaction dropped a key's last version below the limit, which reads at the limit still needed. | C1, with a planted bug to show that the tests notice |
| SlateDB, issue 352 and pull request 1672 | Collection deleted a fence, and the stalled writer's next create succeeded. Fences are now kept by default. | L3 |
| SlateDB, pull request 1709 | A stalled candidate can create its fence in a slot that was collected. It has to check afterwards. | L5 |
| Neon, issues 8817 and 9754 | Leases on old versions lived in memory, so reads failed just after a restart. | Pins are in the log and in checkpoints (V5). |
| etcd, issue 20418 and pull request 21399 | Paused processes served stale reads. The fix stopped retries from reusing a read-index id. | Each probe has a fresh id, and counts from when it was sent (F3). |
| etcd, issue 3879 | A restarted node served old values while replaying its log. | A View starts with no freshness, so even `RECENT` waits. |

## The lesson

Nearly every one of these is a check made at one moment and relied on at another. Varve's answer is the
same each time: put the fact into the immutable thing that is relied on (the View, the record, the
object's name), and check it there.
