# The short manual

## The problem

The manual had grown to about 100,000 words on 40 pages, with the changelog. Each fix had added a clause, so a reader could not tell a promise from a
threshold. It used the engine's private words without defining them, and it gave figures of several releases side by side.

## The cut

It is now under 28,000 words, for an engineer who knows Redis and S3. A fact stayed if a user or an operator acts on it: a promise, limit,
default, stored format, upgrade step or reason. Pages were merged by their reader's task, and each was given a budget of words.

| Old pages | Now in |
| --- | --- |
| expiry, filters, change-feed, purge | commands |
| clone, revert | backup |
| deploying, users, runbooks, and the steps in deputies and durability | operations |
| s3-keys | stores |
| compaction, owners, flow-control | architecture |
| rules, replication, and the reasoning in deputies and durability | protocol |
| simulation, audit | testing |
| benchmark, command-speed, comparison, machines | performance |

Inner thresholds and mechanisms went to their topics' entries here, such as [overload](overload.md), [late writes](late-writes.md),
[read memory](read-memory.md) and [compaction](compaction.md). [The rules in full](rules-in-full.md) keeps every clause of the protocol's rules.
The changelog keeps each release's upgrade steps, and sums up its fixes. Commit dd5d5e05 has the old manual whole.

## A model-made review

A model that had written none of the new pages read them first, ran their steps, and then compared them with the old ones.
It left out the pages on known issues, performance and sizing, which were still being written.

It ran the tutorial, and examples from the pages on commands, Python, import, export and backup. As an operator, it ran a roll from 0.4.0,
`varve upgrade` on the kept stores of 0.2.0 and 0.3.0, users, TLS, changes of password and secret, `takeover` (plain, `--accept-loss` and `--store-has-moved`), and the
runbooks for a full store, a bad deploy, a staging copy and an erasure. All ran on directories, and `init`, a failover, backup, restore and clone also on MinIO.
It did not run the systemd service, Kubernetes, the sources of S3 keys, or the runbook for a slow cluster.

| Finding | What was corrected |
| --- | --- |
| Wrong | A cursor cannot be set to the word `NOW`. Python's `expire` and `persist` take no `read_at`. `INCRBY` in a `COMMIT` needs no `UPGRADE 4`. That command need not wait 10 s after a node's restart. |
| A step that failed | `CONFIG SET durability deputies` does nothing in a cluster with no deputies, and an upgraded one has none by default. The user `default` needs a role. A bad users file also logs `SIGHUP: done`. |
| A promise that had shifted | Who takes over from an unreachable leader. The wait for a lost leader and its deputies seemed to apply without deputies too. "Writes fail" in a stopped store hid `UNKNOWN`. A cursor seemed to hold the horizon for ever. All synchronised folders seemed to be refused. |
| A lost promise or assumption | `CONFLICT` rests on committed state. A lost part of the log is detected only if something knows of it. Ages and pins go by the leader's monotonic clock. A fast store's clock refuses near deadlines. |
| A lost interface | The fields of `status --json`, the words of `/readyz`, the timings of a start and a stop, and several stored fields |
| A lost step or warning | Going back to 0.4.0 after a new peers' secret. Upgrading a cluster that is already down. Reading at `error.deadline`. What the HTTP port shows without a password. The risk of `--backup-clock-was-slow`. |
| An undefined word | Follower, ingest, prune, the cluster's clock, seat, verdict and `KeyRange` |

The program gave no wrong answer. Its refusal of a copied store still advised `backup` and `restore`, where `varve clone` now serves.
