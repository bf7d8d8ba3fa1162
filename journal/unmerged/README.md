# Fixes that have yet to pass CI

Commit c4de577 holds about 25 further fixes, with their tests and journal entries. The commit after it takes most of them out again,
because CI failed on that line and it had a known regression. To go on, revert that commit, apply the five patches here with `git am -3`,
and mend what is below. The patches were made side by side, so they overlap and have never been tested together.
[The changes to the documents](documents.md) lists what each needs in the README and the changelog, and which tests it replaced.

| Patch | Fixes |
| --- | --- |
| `connections.patch` | The lookups' regression in ecfac2c, a close behind a backlog or a cut, small holders evicted, retried pins, descriptors |
| `followers.patch` | A distant follower that stays behind, a dropped successor, three excuses |
| `leases.patch` | An old leader that wins its own handover, slow listings, the search for the newest root, `RECENT` without a leader. It relaxes L1. |
| `stores.patch` | A rollback under running nodes, MinIO's vanishing or read-only drive, the `confirmed` note, copies, versioned buckets |
| `clocks.patch` | Ages across a freeze or restart, dates by the store's clock, a second restore, `PIN RECENT` |

## What fails on that line

- Seed 1825 of `Simulation.FixedSeeds`, at f591b3f: `OVERLOADED` with no excuse.
- The audit's `connections-stay-open`, twice in two runs: `Connection::WatchSilence` closes a connection that was opened to a paused node.
  One fault run on MinIO (seed 151651) lost 40 requests to dropped connections, perhaps for the same reason.
- Seeds 604445 and 603143 at 6aa38cd, 703626 with `leases.patch`, and 558000689 with `clocks.patch`.
- `LeavesTheLeadersOwnWritersAFairShare` and `TooSlowStore.IsServedOnceTheLeaseIsRaised` each failed once after a shift of timing.

The independent reviews of the fixes found these checks looser than before: `ReadsThatPassStarveNobody`, the parser's limit of 131,072
arguments, and the match of STEPDOWN's text without its word. Nobody has checked the tests that the patches, fc7cfb4 and 1c12f8f replaced.

## Bugs with no fix yet

| Bug | Cause |
| --- | --- |
| With one of MinIO's four drives down, a killed leader leaves no leader | Its last record stays on two drives, too few to read and too many to purge. Every get gives 503, and nobody stands until the slot reads. |
| `serve` exits with 1 on a store 0.5 to 0.9 s away | Its start has a fixed time limit. |
| An unnamed `STEPDOWN` can give `ERR` after the leader stepped down | Seen after an outage of the store |
| `SELECT one` and `SELECT 01` do not guard the connection | Only a well-formed number does. |
| A lost write, if a failing store lets a fence replace the last record of a leader that then dies | c4de577 has its expected failure. |
| A follower cannot catch up if over 64 MiB is written between a cut and its loading of that checkpoint | It keeps only that many pushes. |

Leads: a full store frees nothing while its leader is killed every 2.5 s; a just-failed drive of three gives `NoSuchBucket`; followers
250 ms from the leader stayed `LAGGING` after `STEPDOWN`; evicted transactions took a node with 64 MiB of buffers to 559 MiB.
