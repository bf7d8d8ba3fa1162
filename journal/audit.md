# The audit

## The problem

The simulator and the fault run were written with the design in view, so they check what its authors
thought of. The audit (`tests/audit`) was written from the customer's requirements and the user docs
alone. Where the product and the docs disagree, it fails, whichever is wrong.

## What it found

It found no lost write, no wrong value and no crash. All of these had passed the other suites.

| Finding | Cause | Change |
| --- | --- | --- |
| `/readyz` stayed at 200 on a follower that refused every `LATEST` read | Readiness went by the lag, which a node that follows the log in the store keeps low | It goes by the time since a leader vouched for the node |
| A follower cut off one way refused `LATEST` after 5.3 s, not 5 | It still heard lulls, and took each as the leader's word | A lull counts for at most 5 s after an answered probe |
| `PIN -2s` got `TOOOLD` under a 3 s retention, in one run of over 20 | A node that restarted during a failover took its last batch for the present as soon as it read the fence | It waits for the new leader's first batch |
| Writes got `LAGGING` and `UNAVAILABLE` where the docs named two other words | Some commands read before they write, and large values are uploaded first | The docs name them |
| A node that starts while the store is down exits | Its probe of the store fails | It waits for an S3 store. With a directory it exits with 1, and the systemd unit restarts it. |

For the second, rewording the promise to "5 s after it last heard from the leader" was the other option.
The answers were right either way. But such a node cannot write, so it should leave the load balancer on time.

## Overload

A flood needs a bottleneck that a few Python clients can fill, so the leader's link to its peers is narrowed.

| Option | Outcome |
| --- | --- |
| Narrow the whole link | Not tried. Replies and store reads would be late through no fault of the node, and checks would need new excuses. |
| Narrow peer traffic both ways, to 24 or 48 Mbit/s | Followers fall behind, and the leader is replaced in 2 to 3 s, so nothing is shed. Used for 1 s, after a handover. |
| Leave the link narrow once its node follows | That node rightly refuses `LATEST`, which says nothing about overload. The link is widened when its node stops leading. |
| Narrow peer traffic inward, to 12 Mbit/s | The leader stays, and writes queue. Chosen. |

No write was lost, reordered, or applied after a refusal. These promises were broken, up to commit 93ae123:

| Finding | Seen |
| --- | --- |
| Flooded nodes acknowledged no write, for up to 27 s. Each kept 1 to 2 MB in its socket to the leader, which was 2 to 4 s of its share. Writes got `UNKNOWN`, `LATEST` got `LAGGING`, and pins expired. | In 5 of 5 runs with 7 or 16 nodes, but not in one with 3. After cfd1a9b, which keeps commits with stale evidence in the window, 1 of 8 runs had it, on two cores. In another, a flooded node acknowledged nothing for 2.9 s. |
| A `RECENT` read behind `LATEST` reads that had timed out got `UNAVAILABLE`, from a sound store | In 3 of those 5, and in that run on two cores |
| A follower with a narrow link gave `UNAVAILABLE` to `DIGEST`, from a sound store | Once, in a trial of the third option |
| When the cluster's clock stepped about 8 s, some seconds after an outage, the writes in flight got `OVERLOADED` at once | In 3 of 5 runs on MinIO, with or without a flood |

Those were [fixed](overload.md). A fresh reading of the docs then added six checks, and ran 14 audits, five of them with scenes
made harsher for the purpose. None lost a write or gave a wrong value. Four failed:

| Finding | Outcome |
| --- | --- |
| After a handover under a flood, the old leader lagged for 5 s, and a pin expired. It showed in an unchanged scene with 3 nodes. | Fixed, by withholding pushes |
| A cut-off follower said `OVERLOADED`, which blames the leader | Fixed: it says `NOLEADER` |
| A healthy node gave `UNAVAILABLE` because a peer's link was narrow | [Fixed](shared-cache.md), except on a node that is still filling its disk |
| With a new leader's link narrow both ways for 8 s, a follower lagged over 5 s | Shortened, but not cured. The docs state it, and that scene is not in the audit. |

One fault of the audit itself remains. `reads-fail-together` counts the time for which a node was paused, which no present
scene combines with it. [Excuses](audit-excuses.md) tells how its deadlines and errors were made strict, and what that found.

## Changes to its checks

Each was read by someone who had not written it.

- **One was wrong to make.** A speed-up for pipelines let `RECENT` reads fail with the writes around them, and
  the docs and the check were both loosened to match. Review caught it. The speed-up now applies only to
  `LATEST` reads, and the check is as it was.
- **One was a false alarm.** A `GETDEL` of an absent key rightly succeeds just after the store stops, since it is
  a read within the lease. The check now excuses only that case.
- **One is looser than the docs.** It accepts `UNAVAILABLE` for any write that looks a key up while the store is
  down, because it cannot tell from outside whether the key was cached.
