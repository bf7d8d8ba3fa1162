# The journal

Each file here records one design decision: the problem, the options that were tried, their numbers,
and the reason for the choice. An entry describes the code as it was then. [The manual](../docs)
describes it as it is now.

- [bugs/](bugs/README.md) has one file for each bug.
- [patches/](patches) has the designs that lost. Each applies to the code of its time.
- [measurements/](measurements) has raw figures and plots.

## The whole

- [The job that Varve is built for, and how it is measured](main-job.md)
- [How other engines pin, adopt and retire checkpoints](prior-art.md)
- [Why the source is divided as it is](source-layout.md)
- [Seams for expiry, indexes and other features](seams.md)
- [The rules, with every clause](rules-in-full.md)
- [The short manual](the-short-manual.md)

## The log and leadership

- [Where the log is kept](where-the-log-lives.md)
- [Sealed epochs: one writer for each record](sealed-epochs.md)
- [What sealed epochs cost](cost-of-sealed-epochs.md)
- [Deputies: fresh reads that wait for neither the store nor a clock](deputies.md)
- [Asking whether an object exists, and sending a create only once](proof-of-absence.md)
- [Latches: proof from objects that are present](latches.md)
- [What proof from present objects costs](cost-of-present-proof.md)
- [What the later fixes cost](cost-of-later-fixes.md)
- [Reported absence](reported-absence.md)
- [How records reach 64 nodes](replication.md)
- [What makes a failover short](failover.md)
- [A failover with no lease to wait out, and hedging](quick-failover.md)
- [Who judges a write's conditions](judging-writes.md)
- [The speed of conditional writes and bulk loads](write-path.md)
- [Where a write's time goes](a-writes-wait.md)
- [How old roots are deleted safely](deleting-roots.md)
- [Who sits on a panel](seats.md)
- [The cheapest commit that the store allows](cheapest-commit.md)
- [A deadline that does not wait for the store](deadlines-without-the-store.md)
- [Commits on the panel's disks](durable-panel.md)
- [Getting a durable panel's tail back](tail-recovery.md)
- [Review of `durability deputies`](review-of-durable-deputies.md)

## Clocks

- [Exact dates from the leader's own clock](exact-dates.md)
- [Dates while the clocks disagree](disputed-dates.md)
- [Reads by date when wall clocks are wrong](wrong-clocks.md)
- [Machines that freeze together with their clocks](frozen-machines.md)
- [Dates and ages from logged evidence](dates-and-ages.md)
- [How a follower answers `LATEST`: probes, read leases or lulls](latest-reads.md)
- [Fresh reads in one round trip, and the end of lulls](fresh-reads.md)
- [Dates at which a write's confirmation was never logged](dates-in-doubt.md)

## Reads

- [What one read sees, and what keeps it from being pruned](the-view.md)
- [The design of the read path](read-path.md)
- [Running all of a connection's reads at once](read-pipeline.md)
- [What was wrong with the first such pipeline](pipeline-faults.md)
- [Bounding the memory of reads](read-memory.md)
- [Finding a key with one probe for each run](one-probe-lookups.md)
- [Reading ahead for scans](scan-read-ahead.md)
- [More scans than have room](many-scans.md)
- [Scanning past deleted rows](skipping-deletes.md)
- [One key with very many versions](long-histories.md)
- [How often fresh reads may ask the store](spacing-looks.md)
- [Previews: followers add a record's rows before it is confirmed](previews.md)
- [Indexes that are derived at each flush, and never logged](indexes.md)

## Ingest, checkpoints and space

- [What holds the rows between two checkpoints](ingest.md)
- [How a checkpoint is stored](checkpoint-format.md)
- [Checkpoints and sweeps that cost what has changed](checkpoint-deltas.md)
- [How tables are merged](compaction.md)
- [Where large values are kept](large-values.md)
- [Freeing space by key range](purging-by-range.md)
- [One budget for background work, and what a pickup costs](one-budget.md)
- [When an object may be deleted](tickets-and-collection.md)
- [What happens when the store is full](full-store.md)
- [Compaction in parts](compaction-in-parts.md)
- [Erasing with PURGE](erasing.md)
- [Where a write waits on a distant store, and the designs of a commit against each other](far-writes.md)
- [Heavy writes on a distant store](heavy-writes.md)
- [Zstandard on the last run](zstandard-on-the-last-run.md)

## Caches

- [Caching blocks or rows](row-cache.md)
- [How much the disk cache fetches at a time](cache-unit.md)
- [One cache across the cluster](shared-cache.md)
- [Owners of ranges](owners.md)
- [A review of users, owners and copies](review-of-users-and-owners.md)

## Stores and backups

- [An object that is found on MinIO is not written again](rewriting-found-objects.md)
- [How a directory store writes](directory-store.md)
- [No program can catch the first `init` on an unmounted volume](first-init-on-an-unmounted-volume.md)
- [Finding out whether a store's creates are safe](store-probe.md)
- [Silent addresses, slow lookups and throttling on S3](s3-addresses.md)
- [Whose backups a store takes](backup-lineage.md)
- [Resuming a first backup](resuming-a-backup.md)
- [Migrating a log to format 3](migration.md)
- [Optional fields, and upgrades that roll](rolling-upgrades.md)
- [Only the release before this one runs beside it](old-releases.md)
- [Keys for S3 that expire](s3-keys.md)
- [Clones](clones.md)
- [Followed backups, and restoring any instant](followed-backups.md)

## Load and the network

- [The choice of event loop](event-loop.md)
- [Which thread does what, and who takes the page faults](threads-and-page-faults.md)
- [Why memory grew under steady load, and what keeps it level](level-memory.md)
- [What is slowed or refused under overload](overload.md)
- [Uncached reads: overload, and the store's whole rate](uncached-overload.md)
- [The shared parts of flow control](flow-classes.md)
- [Pacing the leader's uploads](pacing.md)
- [Sharing a leader's narrow link](narrow-leader.md)
- [A fan-out that follows the leader's link](fan-out.md)
- [Outlasting things that hang](hangs.md)
- [Peer links always use TLS](peer-links.md)
- [Riding out trouble at the store](riding-out-trouble.md)
- [Overload on a distant store, and what waking costs](overload-and-waking.md)

## Clients and tools

- [How RESP and Redis's transactions are served](wire-protocol.md)
- [Late writes: a deadline in the request, and what no server can fix](late-writes.md)
- [When a write lands: making a deadline bound its effect](when-a-write-lands.md)
- [Varve's own clients prove the password, and never send it](proving-the-password.md)
- [Letting pipelined transactions overlap](pipelined-transactions.md)
- [Histograms and the slow log](seeing-waits.md)
- [What makes a second slow](worst-second.md)
- [Import, export, the Python client and the package](tools-and-python.md)
- [What `import` guesses about a CSV file](csv-guesses.md)
- [Counters in commits and transactions](counters.md)
- [Expiry](expiry.md)
- [Filters](filters.md)
- [Users, roles and prefixes](users.md)
- [The change feed](change-feed.md)
- [SCAN behind a balancer, and a count of keys](stock-tools.md)
- [The tests and checkers that changed with the new features](changed-tests-for-the-new-features.md)
- [Undoing a span of writes](revert.md)
- [CSV output, imports that only insert, and asyncio](spreadsheets-and-asyncio.md)

## Speed and scale

- [The least that a request can cost on this hardware](floor.md)
- [The first attempt to hold the peak](main-job-speed.md)
- [Holding the peak on one machine](holding-the-peak.md)
- [The speed of the other commands and tools](other-commands.md)
- [What large data changed](large-data.md)
- [Loading the 3 TB](three-terabytes.md)
- [What only separate machines showed](separate-machines.md)
- [Comparing Varve fairly with other systems](peers.md)
- [What the fixes of 0.2.0 cost in speed](cost-of-fixes.md)
- [The main job on default settings, against 0.2.0](main-job-on-defaults.md)
- [Where the time goes](where-the-time-goes.md)
- [The benchmark, in full](benchmark-in-full.md)
- [The speed of each command and tool](command-speed.md)
- [The comparison with peers, before 0.2.0](comparison-before-0.2.0.md)
- [Beside the peers, on default settings](peers-on-defaults.md)
- [What holds up reads at a far pickup](far-pickups.md)
- [The main job on the final code](final-figures.md)
- [The page of figures, as it stood at f1ebd51d](figures-at-f1ebd51d.md)
- [Running on separate machines, and the figures at 8473f81c](running-on-separate-machines.md)
- [A leader that is short of CPU](starved-leader.md)
- [The runs behind the sizes](sizing.md)
- [The bill](the-bill.md)
- [Clones, followed backups and feeds at the peak's writes](features-at-full-rate.md)

## Testing

- [Tests and promises that changed with latches, deadlines and exact dates](changed-tests-after-0.3.0.md)
- [Situations that have broken other engines](scenarios.md)
- [Scenarios of narrow links that passed by luck](narrow-links-for-any-seed.md)
- [The seeded simulator](simulation.md)
- [Which errors the simulator accepts](simulation-excuses.md)
- [Faults against real processes](fault-run.md)
- [Which errors the fault run accepts](fault-run-errors.md)
- [Checking recorded traffic against each promise](audit.md)
- [Which errors the audit accepts](audit-excuses.md)
- [Small models of the log, the roots and the lease](models.md)
- [What is fuzzed, and what that found](fuzzing.md)
- [Reading the code against the rules](design-review.md)
- [Tests that changed with sealed epochs and the timeline](changed-tests.md)
- [Scheduling CI](ci.md)
- [Where the manual contradicted itself](contradictions.md)
- [A review of the limits and excuses that followed failing runs](review-of-excuses.md)
- [A review of four proofs that no server can fix a bug](review-of-four-proofs.md)
- [What came of the leads](leads.md)
- [A review of the later arguments that no fix can exist](review-of-later-proofs.md)
- [Clients' records, checked after the last fix](record-after-the-last-fix.md)
- [The tests that changed after 0.4.0](changed-tests-after-0.4.0.md)
- [A review of the fixes of lost data and wrong answers in 0.5.0](review-of-the-loss-fixes.md)
- [An audit of deadlines, deputies and the wider log](audit-of-deadlines-and-deputies.md)
- [A review of the feed, expiry, counters and filters](review-of-four-features.md)
- [A model-made review of previews, tails and compaction on owners](review-of-previews.md)
- [A model-made review of clones, backups, revert, indexes and PURGE](review-of-clones-and-backups.md)
- [The reviewers' cases, run again](outside-cases.md)
- [An audit of the new features](audit-of-the-new-features.md)
- [A model-made review of the last changes](review-of-the-last-changes.md)
