# Bugs

One file for each bug: who found it, how it showed, its cause, its fix and its test. The finders, such as "the independent review of
the log", were models. [What is open](open.md) lists each open bug with its test. [The cost in speed](../cost-of-fixes.md) was measured for the fixes of 0.2.0 together.

| Bug | State | Cost of the fix |
| --- | --- | --- |
| [With `durability deputies`, a date just before a crash of every node can be wrong](wrong-dates-before-a-crash-of-all-seats.md) | open | a wrong answer to a read by date. No write was lost, and no read at a timestamp was wrong. |
| [Fresh seeds that fail since the durable panel](seeds-after-the-durable-panel.md) | mostly fixed. Twelve rare refusals and two wrong dates are open. | none yet |
| [One change feed of all keys falls behind the far peak](feed-falls-behind-the-far-peak.md) | open | none yet |
| [The loss of one owner swamps a small store, and its zone refuses reads](lost-owner-swamps-a-small-store.md) | open | refusals on nodes that no fault struck, for 10 to 15 s. No answer was wrong. |
| [Ages across a recovered tail were refused, and the clocks were blamed](recovered-tail-blames-the-clocks.md) | the error is fixed. The refusal stays, as a limit of `durability deputies`. | none |
| [Just after a stall of the store, an age gets ERR though the clocks are right](ages-refused-after-a-stall.md) | open | none yet |
| [Dates are wrong while every clock is wrong together](all-clocks-wrong-together.md) | no fix can exist; the guarantees assume it away | New dates are refused while the store's clock is off the cluster's, even if it is the store that is wrong. |
| [One pipelined loader made the lead bounce on a narrow link to the store](bulk-load-collapses-a-narrow-store.md) | partly fixed | An epoch's batches start at 128 KiB, and reach 1 MiB after three round trips of heavy writes. Two round trips running that are 250 ms late shrink them again. |
| [A date just after a pin that was granted in a stall gets `TOOOLD`](date-after-a-pin-is-too-old.md) | open | none yet |
| [Some dates are still inexact or refused](dates-that-are-not-exact.md) | open | none yet |
| [A follower that drops a push loses its verdict, if the leader collects the log at once](dropped-push-loses-a-verdict.md) | open, only with the simulator's tunings | none |
| [A failover takes far more than a dozen requests](failover-takes-thirty-requests.md) | partly fixed | on a slow store, a follower asks its peers after a lease or 2.25 creates of silence, where it allowed four creates |
| [Many failovers in a full store use up its reserve](failovers-use-up-the-reserve.md) | open | none yet |
| [A small store can be full again just after it has room](full-again-just-after-room.md) | open | none yet |
| [A store that has no room, no reserve and no garbage has no leader](full-store-without-leader.md) | partly fixed | none |
| [Valkey GLIDE cannot be given several nodes' addresses](glide-refuses-several-addresses.md) | open | none |
| [`import` stores another header, or free text, among keys that are words](import-stores-words-as-keys.md) | not a bug. Such a line is valid CSV, and is stored as a row. The rules and tests below were removed. | a real row that looks so takes `--headers keep` |
| [`import` took a second table with other names for rows of the first](import-takes-a-table-of-other-names.md) | not a bug. Such a line is valid CSV, and is stored as a row. The rules and tests below were removed. | a real row that looks so takes `--headers keep` |
| [Single connections waited 4 to 6 s after some failovers](long-waits-after-failover.md) | not reproduced | none |
| [One read of very many uncached keys times out on a distant store](many-uncached-keys-time-out.md) | not a bug, and now documented | none |
| [Defences that only a private network supplies](missing-defences.md) | open. Each needs a new feature, and none was tried. | none yet |
| [A new leader can refuse near deadlines though no time was lost to a freeze](new-leader-overstates-lost-time.md) | partly fixed | one optional field in the state |
| [No large value committed on a MinIO that took 0.7 s over a request](no-time-to-upload.md) | open | none yet |
| [An earlier build waits, and does not exit, on a store whose only mark is in the log](old-build-waits-on-a-marked-log.md) | not a bug of this release, and now documented | none |
| [An operator's wrong word to `backup` or `restore` is believed](operators-wrong-word.md) | open. No fix can exist. | none |
| [With deputies, a long stall ends fresh reads, and nobody succeeds a panel that is gone](outages-with-deputies.md) | open | none |
| [TSan now and then reported a race inside OpenSSL](race-report-in-openssl.md) | not a bug of the product, and the report is avoided | a node decodes all of its authorities as it starts |
| [A cut-off follower refuses `RECENT` if MinIO is 0.3 s or more away](recent-refused-on-a-distant-minio.md) | open | none yet |
| [RECENT waits for the next leader after a busy one has died](recent-waits-for-a-leader.md) | partly fixed | a proof names a slot, so a `LATEST` read behind a relay can wait for one more hop |
| [redis-py's `transaction()` applies twice if the reply to `EXEC` is lost](redis-py-repeats-a-transaction.md) | open; no server can fix it | none |
| [A proxy that repeats an old write, while MinIO hides the log's end, loses a write](repeated-write-lowers-a-mark.md) | open. No fix can exist. | none |
| [Eight elections in a row that are cut short leave no leader on MinIO](rounds-run-out.md) | open. It came with the fix of [a worse bug](false-miss-loses-writes.md). | none |
| [A planned handover refuses writes if MinIO is distant](slow-handover-refuses-writes.md) | open | none yet |
| [After slow replies from the store, near deadlines are refused for a minute](slow-replies-taken-for-lost-time.md) | open | none yet |
| [Smaller refusals and needless failovers](smaller-refusals.md) | open | none yet |
| [A node that starts while the log stands still takes that for a freeze](stalled-log-taken-for-freeze.md) | open, for a node with neither a host clock nor `--trust-clock` | none |
| [A node on a slow store chased checkpoints for ever, and never started](start-chases-checkpoints.md) | open, where one request to the store outlasts the checkpoint interval. The node then exits, and says what to change. | two listings for each checkpoint that a node misses. |
| [One stuck request to the store holds up a failover](stuck-request-holds-up-failover.md) | partly fixed | A slow listing is sent a second time, within the same 5% as other requests. |
| [A test of refusals read its replies too early](test-reads-before-its-input-is-taken.md) | not a bug of the product, and the test is mended | none |
| [Cluster tests began before the leader's first record](tests-begin-before-the-first-record.md) | not a bug of the product, and the tests are mended | none |
| [Tests that failed beside a starved MinIO](tests-that-need-a-quick-minio.md) | two tests are mended, one failure is traced, and one is not | none |
| [TSan now and then reported a thread leak when a node stopped on a hung disk](thread-leak-report-on-a-hung-disk.md) | not a bug of the product, and the test is mended | none |
| [Fresh seeds that fail](three-fresh-seeds.md) | partly fixed | none |
| [Some requests need more of a distant store's answers than they have time for](too-many-requests-in-a-row.md) | open | none |
| [The tools try only one address of a host name](tools-try-one-address-of-a-name.md) | not a bug, and now documented | none |
| [Two changes of leader on a slow store take longer than promised](two-handovers-on-a-slow-store.md) | open | none yet |
| [Large values that no write waited for stayed in memory](abandoned-values-stay-in-memory.md) | fixed | while all uploads are busy, the queue is looked through every 50 ms |
| [A write that a stock client gave up on committed minutes later](abandoned-write-commits-later.md) | fixed for writes with `NOTAFTER`; no server can fix the rest | a cut of 6 s ends a client's connection, even an idle one; each connection costs a system call a second, and an idle one a probe too; the first writes after a missed probe, or a backlog after a pause of 1 s, wait 0.25 to 1 s |
| [A tool died when its progress could not be written](abort-on-full-log-disk.md) | fixed | none |
| [A huge `--cache-memory` aborted the node](absurd-cache-size-aborts.md) | fixed | a cache of over 8 times the machine's memory is refused |
| [A MinIO with two drives was told to give up its parity](advice-for-two-drives.md) | fixed | none |
| [After a cold start with a slow clock, ages were wrong by the downtime](age-after-cold-start.md) | fixed | such ages get `ERR` with the cause, where the docs used to say that ages always work. |
| [An age left out a freeze, if the lead changed at the thaw during a dispute](age-after-takeover-in-a-dispute.md) | fixed | one more field in the cluster's state. |
| [An age left out a freeze of the leader that nobody took over from](age-after-whole-cluster-freeze.md) | fixed | In a directory, each get by which an idle leader proves its lead also touches a folder. A store's clock that jumps forward by over 2 s stops ages there. |
| [At a cold start, an age is counted before the first batch says that it cannot be](age-before-the-first-batch.md) | fixed | if a new leader's first batch takes several records, a read by age may wait for the last of them |
| [With deputies, a follower that has lost only the store says that it lags](age-blames-lag-for-a-lost-store.md) | fixed | none |
| [The simulator's check of ages missed a step before a freeze](age-check-misses-a-step.md) | fixed; the answer was right | none |
| [An age was too young by a step of the clock](age-counts-an-unlogged-step.md) | fixed before its release | none |
| [A follower counted an age from the first records of a leader that had thawed](age-from-a-thawed-leaders-log.md) | fixed | on a follower with no trusted clock and no reply from its leader, an age waits for four records, where it waited for one or two. With an idle leader and the default lease that is up to 1 s. A slow store adds about ten of its requests, so at 0.3 s such an age gets `LAGGING`. |
| [An age showed a late write too soon](age-guesses-after-a-stall.md) | fixed | an age that falls where a late write may or may not have taken effect waits for the next batch, even on a trusted clock. After a restart of every node, it waits about 1 s for the new leader to date that write. With MinIO 0.7 s away, an age of 0.1 s takes about 2 s on the leader, as on a follower, where it took 0.7 s. None of about 500 ages got `LAGGING`. The state is no longer logged after each stall. |
| [A simulated age seemed to be ahead of the cluster's clock](age-seems-ahead-of-the-clock.md) | fixed, in the checker | none |
| [For a second after a stall, an age showed a write that had only just landed](age-shows-a-late-write-at-first.md) | fixed, for a stall of over about 1.5 s, if the next batch lands within 0.5 s | the state is logged once more after a stall. A short age waits up to 0.5 s while over 2.5 s of the log are undated. |
| [An age that reached past a restart was too young](age-too-young-after-restart.md) | fixed | The cluster's state gains a field. |
| [A cut-off follower's ages were too young after short freezes of the leader](age-too-young-on-a-cut-off-follower.md) | fixed | an age that counts from the newest batch is older by the time that the batch took to arrive. A follower with a trusted clock that hears its leader, but is over 5 s behind the log, now refuses ages, as one without always did. |
| [Changes of leader made reads by age too young](age-too-young.md) | fixed | an age that reaches back past a step by the majority of clocks gets `ERR`. The cluster's state has one more added field. |
| [An age shows a write too soon, across a stall under a leader of 0.3.0](ages-across-a-stall-of-an-old-leader.md) | fixed | ages that reach back to a leader of 0.3.0 or earlier get `ERR` |
| [An age was refused just after a change of leader](ages-wait-for-evidence.md) | fixed before its release | a new leader lists about a second of the log, where it listed one record; an age that the clocks leave in doubt gets `ERR` after 2.5 s |
| [A store that rounds its dates up disputed every leader's clock](amazon-rounds-dates-up.md) | fixed before its release, but never run on Amazon S3 | on Amazon's S3, a slow clock can go unnoticed for 1 s more, and dates beside a crash are refused for 1 s longer |
| [Any server that called itself `AmazonS3` was trusted as Amazon's](any-server-passes-for-amazon.md) | fixed | Amazon's S3 behind a proxy, or under a name of the operator's, needs `VARVE_S3_IS_AMAZON=yes`. |
| [`upgrade` and a plain `takeover` made a second cluster of a copy](any-takeover-accepts-a-copy.md) | fixed, but for a store that 0.3.0 or earlier led last, which names no place | a store that has moved needs `takeover --store-has-moved` even where a plain `takeover` did before |
| [`repin` raised a refusal after it had been applied](applied-repin-reported-refused.md) | fixed | none |
| [The audit blamed a failover for a date that a later outage left unsettled](audit-blames-a-failover-for-an-outage.md) | fixed, in the audit | none |
| [A backup that ended during a restore deleted what the restore needed](backup-during-restore.md) | fixed | none |
| [Backups kept getting `FULL` in a store that was under half full](backup-needs-more-room.md) | fixed, at [the second attempt](backup-step-runs-without-reserve.md) | a backup store holds 64 KiB of filler, and up to four times its manifest |
| [Backups built on a blob that was cut short](backup-onto-truncated-object.md) | fixed | none |
| [A backup that outlived its store destroyed the next one's](backup-outlives-its-store.md) | fixed | One more get for each object that a backup or a restore writes. |
| [A backup met a damaged value, and still succeeded](backup-passes-known-damage.md) | fixed | backups to a damaged store fail until the object is put back, or a new store is used |
| [A backup store and a cluster could both be made in one empty store](backup-races-init.md) | fixed | Making a store takes one more create, listing and delete. |
| [A backup store refused the cluster that made its newest backup](backup-refuses-its-own-cluster.md) | fixed | none |
| [After an upgrade from 0.1.0, `backup` spun for a whole retention](backup-spins-after-upgrade.md) | fixed | none |
| [A backup in little room runs without its reserve](backup-step-runs-without-reserve.md) | fixed. Half of it came with [a fix](backup-needs-more-room.md). | the filler is in eight pieces, and is listed before and after each copy and before each step |
| [One 503 left a backup that succeeded with no voucher](backup-with-no-voucher.md) | fixed | one more manifest and root for each voucher that fails |
| [A node replaced a good certificate with one that peers refuse](bad-renewal-replaces-good-certificate.md) | fixed, if a peer answers | a new authority takes three steps, or a restart. A renewal takes 2 s longer. |
| [The benchmark overwrote real rows](bench-overwrites-real-keys.md) | fixed | a load onto an earlier run's rows first reads them all |
| [Blobs stayed small once a wide store had become slower](blobs-stay-small-on-a-slower-store.md) | fixed | one more request for each blob, while even the quickest takes over 0.6 s |
| [A boot script made an empty cluster on a volume that was not mounted](boot-script-makes-a-cluster.md) | fixed for `init --if-needed`. A plain `init`, `up`, a first `backup` and `restore` are still taken at their word. | a store in a directory needs one `varve init` by hand before a script may rely on `--if-needed`. |
| [A node that started before its network advertised loopback for good](boot-without-link.md) | fixed | on a machine with no network, a wildcard listener needs `--advertise` |
| [A bucket's expiry rule went unnoticed](bucket-expires-live-objects.md) | fixed, as far as a client of the bucket can. It cannot keep a new rule from deleting objects that are already old enough | two short listings and two `HEAD`s in each trial, which a leader runs every 30 s. |
| [The build called itself 0.3.0](build-has-the-last-releases-number.md) | fixed | none |
| [A busy connection's close was taken for a half-close](busy-connection-gives-up-unseen.md) | fixed, for a client that waits 0.5 s or more | a client that closes its half after a stall of 0.5 s, or in a pause of 1 s, gets `LAGGING` for the writes that have not started |
| [Writes got `NOLEADER` from a node that had a leader](busy-successor-called-no-leader.md) | fixed | none |
| [A candidate slept through its rival's victory](candidate-sleeps-through-a-rival.md) | fixed | four requests a second while a candidate waits out a lease |
| [A forked child removed its parent's pin](child-exit-unpins-parents-snapshot.md) | fixed | none |
| [On a full link, a child left a sound relay and never joined another](child-never-rejoins-a-relay.md) | fixed | A follower that is changing over to a relay may hold up to 64 MiB of its records. The leader looks at its links again after each push of 32 KiB or more. |
| [A crowd of `CLIENT LIST`s takes memory that nothing counts](client-list-crowd.md) | fixed | a list of over 128 connections waits its turn for memory as a large read does, and gets `OVERLOADED` after 40 s |
| [The tools and the Python client failed behind a working balancer](clients-behind-a-balancer.md) | fixed | a tool that is given one silent address gives up after 12 s, not 6 |
| [A slow peer could fail a read on a node that was still warming](cold-node-waits-for-slow-peer.md) | fixed | a warming node asks a late home one more small question, and may have 8 more gets under way at a busy store. The cache's protocol has a new question. |
| [The first `LATEST` read of uncached data fails on a very slow store](cold-read-on-a-slow-store.md) | fixed | up to 4 MiB of index blocks are loaded after each pickup, and a starting node passes /readyz later |
| [Ages across a cold start were too young if the followers stopped first](cold-start-forgets-the-lag.md) | fixed | none |
| [Each cold start by a slow clock puts the cluster's clock further behind](cold-starts-add-up-a-slow-clock.md) | fixed | none |
| [A follower paused for half a second when the checkpoint that it wanted was collected](collected-manifest-delays-jump.md) | fixed | none |
| [A leader collected a checkpoint under a node that was still joining](collection-passes-joining-node.md) | fixed | collection waits up to 2 s after a node has asked to join |
| [redis-py could not parse COMMAND in RESP3](command-fails-in-resp3.md) | fixed | none |
| [Commits stalled while the reserve took its inodes](commits-wait-for-inodes.md) | fixed before its release | the reserve takes its inodes 64 records sooner |
| [A leader deleted a store that was nested under its complaints](complaints-delete-nested-store.md) | fixed | none |
| [CONFIG SET of several pairs could apply in part](config-set-half-applied.md) | fixed | the peer protocol's command for settings holds a list |
| [A write that was confirmed just after a freeze was dated from before it](confirmed-at-a-thaw.md) | fixed | if a leader dies within a second of a leap of its wall clock, dates are refused from its last second's writes to the next leader's start |
| [A copy at the original's address became a second cluster](copy-at-the-same-address-forks.md) | fixed | a store that is put back from a copy of its objects, or copied to a new volume at the same path, needs one `varve takeover --store-has-moved` |
| [A node on a copy of the store joined the original cluster](copy-of-store-joins-cluster.md) | fixed, but for an image of a disk. The other copies that are listed below were refused later. | peer protocol 5; a node's first link to a leader costs one record and one get; a node that lags behind a fence is no member until it has read it; a disk that moves to another machine after a crash needs `takeover --store-has-moved` |
| [A backup store took a copy of the cluster's store for the cluster](copy-of-store-taken-by-backup-store.md) | fixed | The cluster's state grows by up to 600 bytes, and `INFO` by one field. After 32 changes of leader since its last backup, a cluster needs `--not-a-copy` once. So does one whose last backup recorded no leader, is below the horizon, and has had its newest row changed. |
| [A node that had read a slot's loser said `CORRUPT` of a sound log](corrupt-after-a-slots-loser.md) | fixed | A node that finds a confirmed slot empty first reads its unconfirmed records again, at two gets each. |
| [A crowd of TLS clients that reconnected at once never got in](crowd-never-gets-in.md) | fixed | while over 0.1 s of handshakes are waiting, they get half of a thread's time. A TLS client that sends nothing has up to 1.25 s more to log in. |
| [A crowd of large pages waited many seconds for memory](crowd-of-pages-waits-for-memory.md) | fixed for pages | a page that has waited 2 s has at most 256 rows |
| [The wrong row of a CSV file counted as its header](csv-wrong-header.md) | fixed | a file of one column is held back for its first 100 lines. Its rules for a second header [lost rows](import-guesses-what-is-data.md), and were replaced. |
| [A cut that began inside a handshake was not noticed](cut-in-handshake.md) | fixed | a system call for each accepted connection; after a handshake that had to be resent, the first writes wait 0.25 s |
| [A cut-off follower on a far store refuses reads by age](cut-off-follower-refuses-ages.md) | fixed | none |
| [A damaged delta in the middle of a chain was found only by chance](damaged-delta-found-by-chance.md) | fixed | while its lists are over 32 KiB, a leader sends one more get a second, and reads at most about 1 MiB a second |
| [Just after a thaw, a read by date showed writes from long after that date](date-just-after-a-thaw.md) | fixed | a date waits about a second for its evidence, so one in the log's last 2 s needs a leader. A new leader lists one record. |
| [After a stall and a failover, a date lacked writes while half of the clocks were fast](date-lacks-a-late-write.md) | fixed | while the clocks disagree by over 1 s, dates during such a stall get `ERR` |
| [A date inside an outage of the store got LAGGING just after it ended](date-refused-as-an-outage-ends.md) | fixed | a node that lags but is applying the log holds such a read for up to 3.5 s, where it refused it at once |
| [Beside a crash, a date lacked acknowledged writes or was refused](date-refused-beside-a-crash.md) | fixed, but for [stores that list whole seconds](dates-that-are-not-exact.md) | about 20 bytes in each batch, and a list in the state |
| [A date or an age showed a write that landed long after it](date-shows-write-that-landed-later.md) | fixed, but for [writes that land within 0.5 s](dates-that-are-not-exact.md) | a line of the calendar for each late batch |
| [Two steps of the clock made every date between them unreadable](dates-between-two-steps.md) | fixed | the cluster's state has one more added field, of at most 16 spans. |
| [Deleted values can stay in a quiet store for good](deleted-data-never-freed.md) | fixed | a step of compaction looks up each sample that it newly draws, in the runs above it |
| [Deputies were picked by name, so one zone often held the whole panel](deputies-share-a-zone.md) | fixed | none |
| [Reads and writes stood still for 10 to 40 ms as a node opened more files](descriptor-table-stalls.md) | fixed | up to 512 KiB of the kernel's memory for each process, and one such wait at the start |
| [Followers of a dismissed leader understated their lag](dismissed-leader-understates-lag.md) | fixed | with deputies, a follower's lag reads up to 50 ms higher |
| [While a clock is disputed, a stalled write shows too soon](disputed-clock-hides-a-stall.md) | fixed | one more line of the calendar for each such stall, and in a cut one for each batch that is in flight |
| [A date lacked writes while a clock was disputed, or before an upgrade](disputed-dates-are-guessed.md) | fixed | such dates get `ERR` if a write lies near, and so do dates from before the upgrade |
| [A follower with a distant store stayed behind for good](distant-follower-stays-behind.md) | fixed | such a follower jumps to a checkpoint sooner, with cold caches. While it is 256 records behind and not gaining, it looks for a new root every 2 s, and may fill the unused part of its ingest's memory with pushes. |
| [A follower 250 ms from its leader never opened a link to it](distant-link-never-opens.md) | fixed | a complaint about a new leader comes later by the time that the first link took to open. |
| [Scans of small documents fail where they should be slowed](document-scans-fail-together.md) | fixed | on a busy store a page of large values is shorter, its scan drops what it had read ahead, and the gets under way at its end are wasted |
| [A drain that ran out of time cut off writes that then committed](drain-cuts-off-writes.md) | fixed | a stopping node starts writes, and waits for a transaction, for 4 s and not 5 |
| [A closing connection lost replies that the kernel still held](drain-drops-replies.md) | fixed | a drain waits for its replies to arrive, within its 5 s |
| [A drain left a slow write unanswered](drain-leaves-slow-write-unanswered.md) | fixed | none |
| [A long drain of blobs kept dead rows from being purged](drain-starves-purges.md) | fixed | none. |
| [A fast clock on a successor made a date too new](drift-hides-a-short-freeze.md) | fixed before its release | a date in the second before a pause or a failover reads earlier by 1% of its length |
| [After a long pause of a leader whose clock is disputed, dates lacked writes](drift-in-a-pause-hides-writes.md) | fixed | such dates are refused, for as long as the clock has gained |
| [STEPDOWN found no successor just after the leader had dropped its followers](dropped-follower-is-no-successor.md) | fixed | none |
| [A leader handed over because it had just dropped its own followers](dropped-followers-tip-a-handover.md) | fixed | none |
| [A new leader's first cut forgot the batches that it had yet to date](early-cut-forgets-undated-batches.md) | fixed | if that leader dies too, their dates may be refused |
| [With one slow clock, a late answer from the store ended all reads by date](early-date-ends-all-dates.md) | fixed | none |
| [A write just after a freeze is refused at once](early-deadline-after-a-freeze.md) | fixed | a follower dials its leader again after a freeze of 0.25 s or more |
| [Once an empty `blobs/` was removed, running nodes refused large values](empty-folder-removed.md) | fixed | none |
| [Empty generations filled ingest, so no commit was admitted](empty-generations-fill-ingest.md) | fixed | none |
| [Each failover left an empty folder in a directory store](empty-log-folders.md) | fixed | each collection of the log reads one folder more |
| [An empty option took the next argument](empty-option-eats-next.md) | fixed | an empty value is now an error for every option but `--prefix` |
| [An empty certificate option turned TLS off](empty-tls-cert-turns-tls-off.md) | fixed | an empty `VARVE_TLS_CERT`, `VARVE_TLS_KEY`, `VARVE_TLS_CA` or `VARVE_NODE` is now an error |
| [An empty value turned a flag on](empty-value-sets-flag.md) | fixed | none |
| [Stale reads when every clock that a read relies on has stopped](every-clock-stopped.md) | fixed for default settings. For the rest, no fix can exist. | a node that reads its hypervisor's clock makes the round trip for fresh reads, unless it has `--trust-host-clock` |
| [A large transaction that waited through a long pause was applied](exec-outlives-long-pause.md) | fixed | after a pause of over 5 s, a connection with 16 KiB waiting rests for 0.25 to 1 s, and a transaction that was open across the pause gets `LAGGING` |
| [A write that Python's `execute` gave up on could land later](execute-has-no-deadline.md) | fixed. The client no longer drops the deadline for a node of 0.3.0 (Old releases). | such a call is given up after `timeout`, like any write, and raises 3 s after that. A `GETDEL` of a huge value from a slow store may need a longer `timeout`. |
| [Python's `execute` could name a shared connection](execute-names-a-shared-connection.md) | fixed | `execute("CLIENT SETNAME", ...)` raises `ValueError` |
| [A leader that stopped on a rollback left a record beyond the gap](exit-on-rollback-spoils-snapshot.md) | fixed | A node that must stop waits up to 2 s for its creates. A create is followed by another reading of the id if it takes 250 ms longer than the last reading did. |
| [All nodes exited together when their S3 key expired](expired-key-stops-every-node.md) | fixed | a service that takes its key from another file than `/etc/varve/environment` must name it in `VARVE_ENVIRONMENT_FILE`, or restart the node itself |
| [An export that was cut between two rows looked whole](export-cut-between-rows.md) | fixed | to import the start of an export, as from `head`, takes `--partial`. So does input that rightly holds no rows. |
| [Over a narrow link an export let its pin expire](export-loses-pin.md) | fixed | one short connection for each renewal |
| [A paused terminal stopped an export and lost its pin](export-paused-terminal.md) | fixed | none |
| [An export could not pass a value that took over 6 s to fetch](export-slow-store.md) | fixed | a read on a dead connection to a live node waits 134 s, not 6 s |
| [An export's pages outgrew a node's buffers](export-small-buffers.md) | fixed | pages are smaller for a while after `OVERLOADED` |
| [An export through a link emptied the earlier file](export-through-link.md) | fixed | none |
| [`export` and `scan` failed on a non-blocking pipe](export-to-nonblocking-pipe.md) | fixed | none |
| [An export undid an operator's `UNPIN`](export-undoes-unpin.md) | fixed | a tool whose clock stopped for longer than its pin lived takes the lapse for an `UNPIN`, and goes on without a pin |
| [On ext4 with no journal, a power cut and `e2fsck` lost acknowledged writes](ext4-with-no-journal.md) | fixed | `init`, `serve`, `up`, `backup` and `restore` exit with 2 on such a disk, until it has a journal or `VARVE_ACCEPT_NO_JOURNAL=yes` is set. |
| [A store on a mount with `nobarrier` was accepted](ext4-with-nobarrier.md) | fixed | `init`, `serve`, `up`, `backup` and `restore` exit with 2 on such a mount of ext4, until it has `barrier` or `VARVE_ACCEPT_NO_JOURNAL=yes` is set. |
| [One failed delete failed a backup that had counted, and every later one](failed-delete-fails-a-backup.md) | fixed, but for an old manifest that cannot be deleted | none |
| [A sync that followed a failed one was trusted](failed-directory-sync.md) | fixed | none. A create makes the same calls as before, in another order. |
| [A failed export passed for a whole one](failed-export-looks-whole.md) | fixed | `export` to a closed pipe now exits with 1, and the output of a failed export is not valid JSON Lines |
| [A failed sync, a crash and a power cut left a gap in the log](failed-sync-then-crash.md) | fixed | with no journal, two `fchmod`s for each record, and a copy of one that a reader finds unsynced, which needs room |
| [MinIO's "not found" cut the log short, and let two nodes lead](false-miss-loses-writes.md) | fixed. No node follows or succeeds an epoch that has no latches (Old releases). | on S3 servers other than Amazon's, one more request in a row for each commit and four or five for each election. While an object that they need is out of sight, writes and failovers wait. |
| [One false "not found" stopped nodes, or was reported as a rollback or as damage](false-miss-stops-nodes.md) | fixed | on S3 servers other than Amazon's, a store that truly lost an object gives `UNAVAILABLE` and a warning, not `CORRUPT` and an exit |
| [A starting node exited when MinIO wrongly said that its bucket was missing](false-missing-bucket-ends-a-start.md) | fixed | on MinIO, a new node takes 3 s to refuse a mistyped bucket, or 5.3 s with several drives, and waits while one is away. A node that has served waits for it without limit, and logs why |
| [A write with a very far deadline overflowed the leader's clock arithmetic](far-deadline-overflows.md) | fixed | none |
| [One clock that is a little fast moves the cluster's at a cold start](fast-clock-at-a-cold-start.md) | fixed | on S3, an age across a restart of every node can read 1 to 2 s older than it asks |
| [A fast monotonic clock got all earlier dates refused](fast-monotonic-clock-erases-dates.md) | fixed | clocks that are all slewed back by under 5% no longer put earlier dates in doubt |
| [A fence in the slot of a lost record hid the loss from the node that had seen it](fence-hides-rollback.md) | fixed | A node's check of its last record reads up to 1 KiB of it, where it read one byte. |
| [On a slow MinIO, a new leader's first lease was half as long as it should be](first-lease-too-short-on-minio.md) | fixed | on a slow MinIO, a leader that dies just after its first record is waited for twice as long, which is as long as after any other record |
| [On a slow store a new leader's first leases were over before they were confirmed](first-leases-too-short.md) | fixed | Around a lapse a record's lease is 6 to 9 times the quicker of the last two requests, where it was 5 times. A leader that dies just then is replaced that much later. With the default lease, stores under 0.1 s away are not affected. |
| [A node that had just become ready refused the next write](first-write-after-readiness-refused.md) | fixed | one more reading of the clock each time that replies are sent |
| [A store that failed half of all requests deposed a sound leader](flaky-store-deposes-a-sound-leader.md) | fixed | a leader that is cut off from a store which is also flaky is replaced after 5 s, and not after a lease |
| [A cut-off follower that kept up with a busy log refused RECENT](follower-never-sees-the-tail.md) | fixed | a replay asks its peers for records one poll later. |
| [A forked worker kept the Python client's abandoned write alive](fork-delivers-abandoned-write.md) | fixed | none |
| [Parent and child took each other's pages of a scan](fork-in-scan-shares-socket.md) | fixed | none |
| [A forked child could hang in its first TLS connection](fork-inside-openssl.md) | fixed | threads load their authorities one at a time, and a fork waits for that |
| [A forked child lost its snapshot when the parent closed it](forked-child-loses-pin.md) | fixed | two descriptors for each snapshot that is open at a fork, whose pin lasts up to 60 s more while a child lives; a pin of over 60 s is renewed every 10 s |
| [A follower acknowledged a write whose record a late fence then replaced](forwarded-write-acknowledged-without-twin.md) | fixed | that of [the rule that cures it](late-twin-blocks-the-log-for-good.md), whose limits apply |
| [A freeze that made fast clocks right let a write pass its deadline](freeze-that-sets-clocks-right.md) | fixed | when a store's slow clock is set right, writes with nearer deadlines than that step get `OVERLOADED` for a minute |
| [A copy from before the first leader became a second cluster](fresh-copy-forks.md) | fixed, but for a store that an earlier release made or took over | a store that is moved before its first leader needs one `varve takeover --store-has-moved` too. `init` and `restore` make one more listing on S3. |
| [A machine that was frozen with its clock gave stale reads](frozen-clock-stale-reads.md) | fixed | without a host clock or `--trust-clock`, each `LATEST`, `RECENT` and age read waits for a shared round trip to the leader and the store, there are no lulls, and such reads wait while the store is stopped. Peers have one more message. |
| [A thawed leader committed a write whose call had ended](frozen-leader-outlives-deadline.md) | fixed for a loss that the store's clock shows | unless the leader's clock counts freezes, a write with `NOTAFTER` waits for one more request to the store, and so do the writes behind it. Clients report an unknown outcome 3 s later. While the store's clock is over 1.5 s ahead of the cluster's, writes with nearer deadlines get `OVERLOADED`. |
| [A leader whose clock stood still wrote no twin, and a late fence could replace its record](frozen-leader-writes-no-twin.md) | fixed | only on an S3 server that is or may be MinIO. Each record takes three requests for two, in the same two round trips. Each try to take over takes three more requests, beside its others, which can add one round trip. If another try has bid already, it takes six, and can add four. An ended epoch keeps its last bids for good, usually one of a single byte |
| [A frozen MinIO that was stopped answered 200 to requests that it had dropped](frozen-minio-answers-200.md) | fixed, but open behind a proxy that drops `x-amz-id-2` | a proxy that passes `x-amz-id-2` must pass `ETag` too |
| [With deputies, a thawed leader showed a write absent after its deadline](frozen-panel-outlives-a-deadline.md) | fixed | while a write with `NOTAFTER` is on its way to the store, fresh reads wait for the store despite deputies, unless the leader's clock counts freezes. In a stall they then end at once, not at the deadline. |
| [A backup store that is over half full can refuse every later backup](full-backup-store-stays-full.md) | fixed | a backup that runs out of room copies its changes twice, and writes a root for each step. The first gigabyte of a backup or a restore has about five times as many tables. |
| [A full or read-only cache disk at a node's first start stopped its service for good](full-cache-disk-stops-service.md) | fixed | none |
| [Once the calendar was full, ages showed writes too soon](full-calendar-forgets-late-writes.md) | fixed | an age among the oldest of over 512 lines gets `ERR` if a write there was late, as a date already did. Each line is a byte longer. |
| [A follower whose ingest was full could stay behind for as long as the load lasted](full-ingest-waits-for-warming.md) | fixed | after a jump or a full ingest, a node's first reads go to its peers and the store |
| [On a MinIO with no inodes left, failovers stop sooner than in 0.3.0](full-inodes-end-failovers-sooner.md) | fixed | on MinIO a leader has 184 crumbs for its log, not 244 |
| [Writes got FULL for 8 s after the store had room again](full-long-after-room-is-back.md) | fixed | none |
| [A power cut of a full MinIO could keep deletes and lose their root](full-minio-loses-its-root.md) | fixed, for roots that this release writes | none beyond that of anchors |
| [An upload that does not fit in MinIO was taken for an outage](full-minio-taken-for-an-outage.md) | fixed | each repeat of such a failure asks MinIO for its drives, and waits up to 0.5 s. A failing drive that is also nearly full is reported as `FULL`. |
| [A node with a full queue of writes refused a pin's renewal](full-queue-refuses-pins.md) | fixed | none |
| [In a full store a candidate adopted records with no twin, and a late fence cut off its writes](full-store-adopts-without-twin.md) | fixed | A failover in a full store needs room for a copy of the dead leader's unconfirmed records, usually a few bytes and at most about 4 MiB. The reserve gives it. If others have taken the reserve's room too, and there is no garbage, there is no leader until there is room. |
| [A follower filled the gaps between pushes one at a time](gaps-filled-one-by-one.md) | fixed | none |
| [One other writer of a key made GETDEL and SET with GET fail every time](getdel-starved-by-other-writers.md) | fixed | an op's version may be `kAnyVersion` in the peer protocol; under a race these commands take a second commit and read |
| [A write that was given up held up its node's other writes](given-up-write-holds-the-window.md) | fixed | none |
| [Going back to 0.3.0 does not roll once peers must prove the password](going-back-strands-nodes.md) | fixed. It came with the fix of [a worse bug](store-reader-joins-as-peer.md). | a second handshake for each link that such a node dials, and a refusal in the other node's log |
| [The guesses about late writes refused good ones](good-writes-taken-for-abandoned.md) | fixed, except for a close after 0.5 s without a reply, or behind a `DIGEST` | a stock client that times out within 0.5 s, on a node that meets no fault, had its waiting writes applied, until [a later fix](quick-timeout-write-lands-on-newer.md) |
| [`require-watch` and `require-multi` were silently off under some names](guards-in-a-name-fail-open.md) | fixed | none |
| [A MinIO that took 0.5 to 1 s over a request served nothing at the default lease](half-second-minio-serves-nothing.md) | fixed | On every S3 server but Amazon's, a leader whose own requests take 0.5 to 1 s now stretches its lease, to 4 to 8 s, and does not yield to a quicker node. After stalls, [the lease can stay twice as long as before](stretched-lease-outlasts-a-stall.md). A leader whose log has stalled there steps down 2 s later. Candidates do not wait for that. |
| [With a drive of MinIO down, a killed leader can leave no leader](half-written-record-on-degraded-minio.md) | fixed, in epochs with latches | a failed read at the end of the log is followed by a search for later epochs |
| [With a drive of MinIO down, a half-written root left no leader](half-written-root.md) | fixed for roots. A half-written claim or start should do the same, and has not been tried. | on MinIO, a failed look for a root is followed by three more requests |
| [A signal handler that used the Python client could hang it](handler-deadlocks-the-client.md) | fixed | threads that leave a node at once can skip the next in turn |
| [A signal handler's `VarveError` passed for a write's verdict](handlers-error-taken-for-a-verdict.md) | fixed | the caller gets `UnknownOutcomeError` in its place. One that comes while the client outwaits a deadline is dropped. |
| [A signal handler's error from redis-py passed for a write's refusal](handlers-redis-error-taken-for-a-reply.md) | fixed | none |
| [A signal handler's `TimeoutError` gave wrong answers, or was swallowed](handlers-timeout-taken-for-the-sockets.md) | fixed, but for a handler that runs inside a finalizer, whose exceptions Python drops | none |
| [A handover dated a batch by a clock that had just leapt](handover-dates-by-a-leap.md) | fixed before its release | if a leader's clock has ever leapt, dates beside its last batches can get `ERR` |
| [After a handover on a slow store, dates show the last writes too soon](handover-dates-writes-early.md) | fixed | a handover under load stops writes for one commit longer, which is three requests on MinIO |
| [A leader that finds no successor drains for up to 8 s](handover-lengthens-a-drain.md) | fixed | such a leader's clients have only 2 s after the wait for a successor, where they had 5 |
| [A leader with tiny queues drops healthy followers](healthy-follower-dropped-for-a-roster.md) | fixed | none |
| [With deputies, `status` said healthy while the store was down](healthy-while-no-write-commits.md) | fixed | none |
| [`status` says healthy while one folder of the store takes no writes](healthy-while-uploads-fail.md) | fixed | while a folder refuses, a node sends it one create and one delete a second, or fewer for objects of over 8 MiB |
| [On a MinIO 0.95 s away, a write to an idle cluster got UNKNOWN](heartbeats-bunch-on-a-slow-store.md) | fixed before its release | none |
| [A write that was held after a pause could take over 4 s](held-write-outlasts-four-seconds.md) | fixed | such a write has up to 0.75 s less to get its verdict |
| [A leader that missed the newest roots left a store on which no node started](hidden-root-outranks-later-ones.md) | fixed | on S3 servers other than Amazon's, a create, a listing and a delete for each checkpoint, and up to one listing in 2 s for each node |
| [With MinIO's drives away in turn, `restore` gave an older backup as the latest](hidden-root-restores-an-older-backup.md) | fixed. Release 0.3.0 refuses a backup store once that has a backup in format 4 (Old releases). | one more create and delete for each backup to MinIO. A backup fails if the store hides the one before it. Each root takes about seven more small requests. After a backup that stopped as it committed, or one of an earlier release, `backup` and `restore --at LATEST` wait 2.3 s, and fail while a drive is away |
| [`init`, `restore` and `backup` replaced a store that absent drives hid](hidden-store-taken-for-empty.md) | fixed, but open where a proxy hides every sign that the server is MinIO | no store is made in MinIO while one of its drives is away. Behind a proxy that drops MinIO's headers, even a lone drive needs `admin:StorageInfo`. |
| [HISTORY stopped at 100,000 versions with no sign](history-stops-silently.md) | fixed | none |
| [A held write was applied though its client had closed in time](hold-ends-before-the-close-is-seen.md) | fixed | a write that is held after a cut or a pause waits 1 ms longer for each 0.25 s |
| [The horizon moved a moment early after a change of leader](horizon-early-after-handover.md) | fixed | The cluster's state gains a list of up to 16 spans. For one retention after a change of leader, the horizon trails further by the time that was made up: usually a few milliseconds, and at most 1 s for each change. |
| [A host clock that stops with the guest was trusted](host-clock-that-stops-with-the-guest.md) | fixed | on Hyper-V, and where `vmclock` is the only host clock, fresh reads make the round trip that they make without one. |
| [An HTTP header that came in pieces had no limit](http-header-without-bound.md) | fixed | none |
| [A value of 2 GB was refused only once it had arrived](huge-value-refused-late.md) | fixed | none |
| [A store with room stayed full while a job hung](hung-job-keeps-store-full.md) | fixed | a job that shows no progress for 20 s in a full store may lose its room and start again. The wait doubles each time. |
| [A node whose store's directory hung did not exit](hung-store-keeps-a-node-from-exiting.md) | fixed | a thread that wakes once a second |
| [The Python client gave up beside healthy nodes](idle-client-forgets-healthy-nodes.md) | fixed | none |
| [Idle connections on all three ports took the store's descriptors](idle-connections-starve-store.md) | fixed | under a hard limit of 6,144 open files, fewer links may await their proof at once |
| [A node on an image of a live member's disk allowed stale reads](image-of-a-live-disk.md) | fixed | with deputies, if the machines of the whole panel reboot with no clean stop, the next leader waits 32 s |
| [A node on an image of a live 0.3.0 member's disk took the lead](image-of-an-old-members-disk.md) | fixed | with deputies, if all of a 0.3.0 panel was killed and is then upgraded, nobody leads until `takeover --panel-is-dead` |
| [`import` still dropped that character in a file of one column](import-drops-mark-in-only-column.md) | fixed | none |
| [`import` dropped a character after a line break in a quoted cell](import-drops-mark-inside-cell.md) | fixed | none |
| [`import --totals skip` dropped the place whose code is `SUM`](import-drops-the-code-sum.md) | fixed | a subtotal in the middle of a file is now stored as a row |
| [`import` dropped rows that resembled the header, and stored decoration as keys](import-guesses-what-is-data.md) | fixed | some files that used to pass now stop with a message, and need one option. Importing a million rows takes the same CPU time, about 1 s. |
| [An import from a quiet pipe never reported a failure](import-hangs-on-quiet-pipe.md) | fixed | none |
| [`import` committed nothing while rows trickled in](import-holds-rows-that-trickle.md) | fixed for whole lines. Open where the pipe pauses within a line. | a slow pipe makes about a commit a second |
| [`import` overwrote or dropped rows, and exited with 0](import-judges-rows-by-one-cell.md) | gone with the guesses. A row that fits the header is data. | some sound files now need `keep`, such as one whose first column can hold `Total`. In a pipe, a row after a blank line waits for the next line. |
| [The last line of an import had no timestamp, or a misleading count](import-last-line.md) | fixed | `import` remembers up to a million hashes of keys, about 18 MB |
| [Over a narrow link an import timed out its own commits](import-narrow-link.md) | fixed | an import starts with 2 commits under way, and reaches 16 after three round trips |
| [A suspended import sent a commit again after its token had expired](import-resends-after-stop.md) | fixed | a commit that has been in doubt for 60 s is given up |
| [One node with no room for clients stopped every import](import-stops-at-busy-node.md) | fixed | none |
| [`import` stopped at plain rows that 0.3.0 read rightly](import-stops-at-plain-rows.md) | fixed. It came with the fixes for [a second table](import-takes-a-table-of-other-names.md) and [a second header](import-stores-words-as-keys.md). | a header with only a faint sign is stored as a row again, and so are its table's rows until one repeats a key |
| [Ctrl-C made `import` store the half row of a dying writer](import-stores-half-a-row.md) | fixed. It came with [the wait after a signal](import-writes-after-it-has-exited.md), and was in no release. | a pipe whose last line has no line end takes 0.2 s longer |
| [`import` took a title for the header if `--key` was in another case](import-takes-a-title-in-another-case.md) | fixed where the real header comes next and spells the name alike | with `--key id`, a file whose header has `ID`, and whose first row has a cell `ID`, needs `--header-line 1`, as it did with `--key ID` |
| [A row of a failed import landed on a newer value](import-writes-after-it-has-exited.md) | fixed | an import that fails, or is stopped with a commit unanswered, exits up to about 9 s later, and more on a narrow link |
| [An incremental backup asked for more than a node's buffers hold](incremental-backup-never-fits.md) | fixed | none |
| [`init --if-needed` passed a restore that had not finished](init-passes-unfinished-restore.md) | fixed | none |
| [The installed manual had dead links](installed-manual-has-dead-links.md) | fixed | about 3 MB more in `share/doc/varve` |
| [A write whose Python call was interrupted could land after the call](interrupted-write-lands-later.md) | fixed | Ctrl-C during a write takes until its deadline and 3 s more, which is 9 s by default. A second one ends the wait. |
| [A library that reconnects inside `MULTI` applies the rest as single writes](ioredis-loses-multi.md) | fixed under the name `require-multi`. No server can fix it without one. | none |
| [ioredis sends a transaction without its WATCH after it reconnects](ioredis-loses-watch.md) | fixed for a connection whose name ends in `require-watch`; no server can fix the rest | a stopping node waits up to 4 s for a connection that watches keys, and one that is cut off keeps it for a minute |
| [A missing manifest was reported as a store that did not answer](k30-missing-manifest-blames-store.md) | fixed | none |
| [The loss of the log's last records was silent](k5-lost-log-tail-is-silent.md) | fixed | one thread, and one small write to the cache directory every 100 ms, never synced |
| [`import` found the key column in any case only in ASCII](key-column-case-beyond-ascii.md) | fixed | none |
| [A killed backup's half-written files stayed for good in a directory](killed-backups-temporary-files.md) | fixed | the backup that meets the full store still fails, and each create that does lists `.tmp/` |
| [An export that was killed inside a write passed for a whole one](killed-export-looks-whole.md) | fixed | JSON Lines go to a pipe or to standard output in writes of 4 KiB, not 1 MiB |
| [A killed `export > FILE` could pass for a whole one](killed-export-to-file-looks-whole.md) | fixed | about one row in 250 of a redirected file has a space or two after its brace, so its bytes differ from those of `export FILE` |
| [A follower that was behind idled between failed reads of the log](lagging-between-tries-to-read-the-log.md) | fixed | While its reads of the log fail, a follower tries up to 20 times a second, as often as it polls a sound store. It was 2 to 4 times. |
| [On a slow store, no leader ever regained a lease](lapsed-lease-never-regained.md) | fixed | on a store whose requests take over a quarter of the lease, a failover waits for four requests' time, not the lease |
| [A batch of several records was dated before its last one was confirmed](large-batch-dated-before-it-is-confirmed.md) | fixed | none |
| [A leader that had once run short of room never repacked a large blob](large-blob-never-repacked.md) | fixed | in a store that stays tight, a try for room fills it for a moment, at most every 10 minutes in the end |
| [A read that was too large failed alone, and its transaction's delete committed](large-read-in-multi-half-applies.md) | fixed | none |
| [The seed with 256 nodes outlasted the test runner's timeout](large-seed-outlasts-its-runner.md) | fixed | that test takes about 10 minutes of one core |
| [A stale write of over 8 MiB was refused a second late](large-stale-write-refused-late.md) | fixed | none |
| [A large value just after a pause got UNAVAILABLE from a sound store](large-value-after-pause.md) | fixed | on a node that has lost its leader, an upload starts up to 2 s later |
| [A leader on a MinIO that took half a second refused every large value](large-value-waits-for-its-own-leader.md) | fixed | none |
| [Offered more large values than its link carried, a node committed none](large-values-collapse.md) | fixed | after an upload has stalled, blobs are as small as 512 KiB until a full one has been quick |
| [A transaction had no time for its large values](large-values-outlast-a-transaction.md) | fixed | none |
| [The last read of a fixed batch is refused in an overload](last-read-of-a-batch-refused.md) | fixed | the first lone read after a batch is not refused either |
| [The wrong node kept the lead while a partition lasted](lasting-partitions.md) | fixed | a greeting takes a request and an answer. A leader in doubt waits up to 0.5 s for surveys, and four of the store's requests for late complaints. |
| [Deputies over 5 ms away make steady reads stop the log](late-deputy-floods-looks.md) | fixed | none |
| [Settling a write gave `LATE`, though it had committed](late-for-a-write-that-committed.md) | fixed | a token with a deadline takes room in the store for 410 s in place of 210 |
| [A write in a late handover record was acknowledged and lost](late-handover-skips-its-look.md) | fixed | one listing after a handover record that was late |
| [A dead leader's record that lands late holds up the failover](late-last-record-holds-up-a-failover.md) | fixed | a lease lapses once a commit takes about a third of it, and reads then wait for a look |
| [After a transaction got UNKNOWN, the next read took over 6 s](late-read-after-unknown.md) | fixed | none |
| [A held copy of a `repin` or a `config_set` undid a later one](late-repin-shortens-a-pin.md) | fixed | after a copy with no verdict, these calls take up to 3 s more than `timeout`. Like writes, they can be refused for a minute after a freeze of the leader's machine. |
| [A backup's late root made the next backup store CORRUPT](late-root-spoils-the-next-backup-store.md) | fixed | none. Release 0.3.0 still refuses a store whose highest root is a stray, until later backups have passed that number |
| [A twin that landed late cut off its successor's acknowledged writes](late-twin-blocks-the-log-for-good.md) | fixed | each election writes a twin of its fence, in place of reading the fence back. If the log ends in unconfirmed records, the candidate first copies those, which takes one more round trip and usually at most 4 MiB. A damaged twin now stops a replay, as a damaged fence does |
| [After a late write and a failover, ages were as stale as that write was late](late-write-makes-ages-stale.md) | fixed | none |
| [Two nodes that were cut off passed the lead between them for ever](lead-bounces-between-cut-nodes.md) | fixed | a new service on the peer port; a complaint has a body, and waits up to 100 ms for its dials |
| [The lease runs out in the middle of a handover](lease-lapses-within-a-handover.md) | fixed | none |
| [A killed backup's leftovers kept every later one from fitting](leftovers-wedge-backup-store.md) | fixed | A backup that runs out of room beside leftovers copies its rows twice. |
| [A reset of a deputy's link ends fresh reads in a stall](link-reset-ends-reads-in-stall.md) | fixed | none |
| [A new node exited while absent drives hid a part of its store](listed-id-ends-a-start.md) | fixed | on MinIO, a new node takes 3 s longer to exit if its store has really lost its id, and waits while a drive is away |
| [A backup in little room could push out a sound one before it met damage](little-room-drops-sound-backup.md) | fixed | a backup that runs out of room, and would push one out, first reads the whole store |
| [After a long pause, a loader that kept its socket full was refused for as long as it went on](loader-refused-to-its-end.md) | fixed | A write that began over 8 MiB behind what the node's socket held is no longer taken for late. |
| [The test of a locked slot sometimes locked an acknowledged record](locked-slot-test-locks-a-second-copy.md) | fixed | none |
| [A running client is locked out once all its nodes advertise other names](login-locks-client-out.md) | fixed. It came with the fix of [a worse bug](status-page-gives-password-away.md). | none |
| [A lone node that is told to stop refuses the reads that it has received](lone-node-retires-before-it-drains.md) | fixed | a lone node gives up the lead after its drain, which may take 5 s |
| [The node broke a sound connection, and the client sent its pipeline again](long-pipeline-applies-four-times.md) | fixed | one connection may hold a quarter of `--client-buffers` in unread requests, not 64 MiB |
| [S3's long tail closed the window of gets](long-tail-closes-the-window.md) | fixed | the log's requests may queue 20 ms longer at a store that is near and overloaded |
| [The leader's lookup outlives the write, which gets UNKNOWN](lookup-outlives-its-write.md) | fixed | none |
| [The lookups of conditional writes were in no budget](lookups-not-counted.md) | fixed | a connection has at most about 1,500 uncached lookups under way, and a leader 8,192 of its own, past which a write gets `OVERLOADED` |
| [A leader that was frozen with its clock acknowledged writes after the store had lost its successor's claim](lost-claim-frozen-leader.md) | fixed | each look is two requests, side by side |
| [A store that lost a claim let a paused leader lead beside its successor](lost-claim-opens-the-gate.md) | fixed before its release | four to eight more looks a second |
| [A new leader made up too little of the time that the last batch took](lost-second-not-made-up.md) | fixed | none |
| [With deputies, a follower that had lost the store refused ages](lost-store-refuses-ages.md) | fixed | while its store is lost, a follower's ages wait 50 ms longer, or 250 if its requests hang |
| [A directory that loses its last records is served in silence](lost-tail-with-no-note.md) | fixed, but for the last second, and for a store that is put back whole | in a directory or on Amazon's S3, a listing, a create and a delete each second; accepting a loss takes one more `rm` |
| [A lower `--keep` did not help a full backup store](lower-keep-makes-no-room.md) | fixed | a backup store holds a step of compaction's room as filler, as a cluster's store does. That is about a tenth of a store of 100 MB, as much again for one of under 1 MB, and a few hundred MB for a large one. A backup that is given a lower `--keep`, finds the store full and then fails may have dropped the backups beyond that number. |
| [In a full store on MinIO, a lower `--keep` dropped backups and made no new one](lower-keep-outruns-minios-trash.md) | fixed | such a backup can take half an hour with MinIO's defaults, and holds its pin meanwhile. One that can never fit fails 7 minutes later than it did |
| [Writes went to database 0 after a SELECT that was not a number](malformed-select-writes-database-0.md) | fixed | none |
| [A node's memory grew without bound under steady load](memory-grows-under-steady-load.md) | fixed | about 1% of a node's CPU in the main job, and about a tenth more for a `GET` of 1 MB. The page pool's lock is taken 20 to 40 times as often. |
| [A connection that MinIO had timed out was used again](minio-dead-connection.md) | fixed | The idle connections of one class of requests are closed after such an answer. |
| [MinIO denies an upload by chance, and the key is blamed](minio-denies-an-upload-by-chance.md) | fixed | An upload that the key really may not make is sent four times, so its error comes up to 0.2 s and three requests later. |
| [Writes under way when MinIO's drive vanished were acknowledged, and lost](minio-drive-vanishes-under-create.md) | fixed | On every S3 server but Amazon's, each create is followed by a get, which used to run beside it. A write takes one more round trip to the store. |
| [A record was acknowledged though MinIO's disk had failed its sync](minio-failed-sync-acknowledged.md) | fixed | on S3 servers other than Amazon's, a second write after each root, beside the reading of the id |
| [MinIO on several drives showed objects that it had not kept](minio-half-written-object.md) | fixed | MinIO with parity on half of its drives is refused until its parity is lowered. |
| [A failing drive under MinIO was reported as a full store](minio-io-error-taken-for-full.md) | fixed | An upload during which MinIO's disk fills is sent again before it gets `FULL`. |
| [MinIO destroys what it wrote without one drive, if another is replaced before it has healed](minio-purges-unhealed-objects.md) | fixed once a leader has run with all drives back. Open before that, where no fix can exist. | on a MinIO with several drives, the leader asks for their state each second. It keeps listing the store and looking at objects, one at a time: at the newest for up to a tenth of the time, and at all in passes 5 minutes apart. A backup looks at each object of its store, and takes 50 ms for each beyond 50,000. |
| [One read error in MinIO let a deposed leader overwrite its fence](minio-read-error-overwrites-fence.md) | fixed. [A leader whose clock stood still](frozen-leader-writes-no-twin.md) needed a fix of its own | a leader whose lease has lapsed lists the log before and after each create, and after each for one lease more. A new leader's first record waits for one more round trip to the store, and is the only one in flight. A record that lands after a lapse is written twice, which takes one more round trip, and each reading of a fence takes one more get, beside others |
| [Records that MinIO had shown, but not yet synced, were acknowledged or read](minio-unsynced-own-bytes.md) | fixed | On MinIO, a create that finds its name taken costs one more create and a delete. On every store, followers learn of a new leader one record later, and a candidate reads its unconfirmed records twice. |
| [The S3 client did not match Amazon's ways](mismatches-with-amazon.md) | fixed, on mocks. None of it has been run against Amazon. | on Amazon, a collection takes 1 s more for each 1,000 objects |
| [`s3:/x` and `~/x` became local folders](mistyped-url-becomes-folder.md) | fixed | A relative path that starts with `~`, `s3:` or `file:` needs `./` before it. |
| [A store was made on a bare mount point that the system knew of](mount-points-that-were-overlooked.md) | fixed, but for a link that lies on a third volume, and maps of autofs that are not files | a unit for a volume that is gone must be removed before a store is made there |
| [Mounts that remember a missing file were accepted](mount-that-remembers-missing-files.md) | fixed | a store or a backup store cannot be written on SMB, 9p, CephFS or any other file system that is not on the list, even one that would be safe. |
| [Nodes went on writing to a directory that had been moved aside](moved-store.md) | fixed | One `stat` each time a node reads its store's id back. |
| [A follower stayed behind a new leader on a narrow link](narrow-new-leader.md) | fixed | a fifth peer service. A follower that has not been current for 0.75 s holds a second connection to its leader, asks on it up to 20 times a second, and reads the log from the store. Writers are treated as before. |
| [A leader that nobody could reach won its own handover for ever, if it was nearer to the store](near-node-outruns-distant-successor.md) | fixed | If a distant successor dies at once, the others wait nine of its requests to the store, and not one lease. |
| [A deputy that was enlisted again began its 30 s anew](new-link-renews-a-panel.md) | fixed | none |
| [A node that started during a partition did not count towards any successor](new-node-surveys-nobody.md) | fixed | none |
| [A new store was made under a known mount point with nothing mounted](new-store-under-noted-mount-point.md) | fixed | none |
| [A node that waited for a record on too few drives did not always say so](no-advice-for-a-failed-head.md) | fixed | none |
| [The Python client could not connect under eventlet](no-connection-under-eventlet.md) | fixed | none |
| [Backups cannot be read on a disk that an error has made read-only](no-restore-from-failed-disk.md) | fixed | none |
| [Followers dismiss a sound panel in a store with no room](no-room-dismisses-deputies.md) | fixed | after such a dismissal, fresh reads wait for the store |
| [A node's note stopped showing a rollback once another node had checkpointed](note-passes-after-new-checkpoint.md) | fixed | One listing when a node starts after its noted record was collected. |
| [A number with a leading zero was read as octal](octal-number-options.md) | fixed | hexadecimal and negative numbers are refused in options |
| [A node served an empty cluster in place of its own](old-cache-new-cluster.md) | fixed | one synced write of a small file at each start. To move a node to an unrelated cluster, or to a second restore of the same backup, delete `confirmed` in its cache directory. |
| [A replaced cluster took its backup store back](old-cluster-taken-back.md) | fixed | A cluster that release 0.1.0 restored is refused by a store whose newest backup names another cluster. |
| [A leader of 0.3.0 ignored a new node's deadlines](old-leader-ignores-deadlines.md) | fixed | while 0.3.0 leads, such a change that is late gets `OVERLOADED` and not `LATE`, unless it is a write with no token |
| [A leader of 0.2.0 acknowledges a write after the upgrade, if the store lets its creates replace objects](old-leader-replaces-its-fence.md) | fixed. A store that can replace objects is upgraded offline, with its old nodes stopped (Old releases). | none |
| [On a slow store, an unreachable leader won its own handover again and again](old-leader-wins-its-handover.md) | fixed | if a named successor fails on a slow store, the others wait nine requests' time, not a lease. The old leader waits an eighth of a lease and twelve requests more. |
| [A node that outlived its store destroyed the cluster restored there](old-node-on-restored-store.md) | fixed | one get beside each create (in parallel, so a commit waits no longer than for its create), one before each delete, two around each root, and one a second on each node |
| [A deposed leader answered an old question with its successor's proof](old-question-new-proof.md) | fixed, and never released | one comparison for each question |
| [An older build hung on a newer store, or went on to harm it](old-release-hangs-on-new-store.md) | fixed | format: version 2 in `cluster`, records and roots, so there is no way back but a backup |
| [A store that an earlier release restored and then served answers for the time that it had lost](old-restore-already-served.md) | fixed | a store from before 0.2.0 that was never restored can lose the timestamps between its horizon and its next write |
| [A store that an earlier release restored answered for the time that it had lost](old-restore-answers-lost-time.md) | fixed | none |
| [A cluster that 0.1.0 restored from an empty backup answered for the time that it had lost](old-restore-of-an-empty-backup.md) | fixed | a young store of 0.1.0 that has made a checkpoint gives `TOOOLD`, and no longer "empty", before its first write. No row is hidden. |
| [A paused process could name a root of the store that replaced its own](old-root-names.md) | fixed | format: a new cluster's roots have its id in their names; one more get when a process first looks for a root |
| [A node that outlived its store deleted one object of the new cluster](old-sweep-deletes-first-twin.md) | fixed | one small object stays in each store |
| [A backup store took a cluster that 0.1.0 had restored from an older backup](older-restore-taken-by-backup-store.md) | fixed | Where 0.1.0 made the newest backup, the right cluster is refused if it has since replaced every row which that backup added. |
| [One node's malformed address stopped every Python client](one-bad-address-stops-python.md) | fixed | none |
| [One wrong wall clock had two votes](one-clock-votes-twice.md) | fixed | for up to 10 s after nodes go quiet, the rest may lack a majority for a step. |
| [Throttling set off trial after trial, and a starting node exited if the store failed for a second](one-failure-taken-for-an-outage.md) | fixed | a restart of the store that fails requests for under 0.25 s is followed only by the usual small trial, within 30 s |
| [One prompt answer kept a slow deputy on the panel](one-prompt-answer-keeps-a-slow-deputy.md) | fixed | none |
| [One object that could not be deleted stopped all collection](one-undeletable-object.md) | fixed | none |
| [One wrong date from the store stopped reads by age](one-wrong-date-stops-ages.md) | fixed | none |
| [On a slow store, a date showed a write over 0.5 s too soon](open-batch-shown-too-soon.md) | fixed | more lines of the calendar on a slow store. If batches stay open for 0.5 s, each takes one, and [old dates are crowded out](dates-that-are-not-exact.md) within minutes. |
| [A balancer's default health check got 405](options-probe-refused.md) | fixed | none |
| [A file system that ran out of inodes left no leader](out-of-inodes.md) | fixed | 256 more objects of one byte in the reserve; a candidate in a full store lists it every 5 s |
| [An outage used up the retention and expired pins](outage-uses-up-retention.md) | fixed | history and pins are kept longer by the length of each outage and failover |
| [A backup that another overtook called a sound store corrupt](overlapping-backup-says-corrupt.md) | fixed | a backup that misses an object looks for a newer root before it fails |
| [Two exports to one file spoiled it](overlapping-exports.md) | fixed | none |
| [An overlay was accepted if its disk could not be found](overlay-on-an-unknown-disk.md) | fixed | such a container needs a volume, or `VARVE_ACCEPT_NO_JOURNAL=yes`. That includes an overlay on ZFS, or under a quota that changes its totals. |
| [An overloaded store costs scans that need only memory](overload-refuses-scans-of-memory.md) | fixed | none |
| [A request past a size limit made redis-py apply a pipeline four times](oversize-request-repeats-pipeline.md) | fixed | the node reads such a request to its end before it answers |
| [The loser of two backups left all that it wrote](overtaken-backup-fills-store.md) | fixed | each sweep of a backup lists every table and blob |
| [A candidate whose claim was replaced deposed the rival that had won](overwritten-claim-deposes-winner.md) | fixed | if neither has won, the next claim waits 18 requests longer on MinIO |
| [Varve's own clients applied an acknowledged write twice, if a proxy held its first copy](own-client-late-copy.md) | fixed | an `INFO` every 10 s from a client that writes; an unknown outcome is reported up to one timeout later; a token's row is up to 8 bytes longer |
| [A node did not notice a cut if its own link was down](own-link-down-hides-cut.md) | fixed | none |
| [The nodes of `up`, `bench` and `demo` took `serve`'s variables](own-nodes-inherit-variables.md) | fixed | none |
| [A start that was passed over could be taken for a rollback](passed-over-start-taken-for-a-rollback.md) | fixed | a few more gets before a true rollback is reported |
| [A follower paused after a slow try, and went on saying `CORRUPT`](pause-after-a-slow-try.md) | fixed | A follower whose tries to read the log take 0.5 s to fail no longer pauses between them. |
| [A pause between two readings of the clock stepped the cluster's](pause-between-two-readings.md) | fixed | none |
| [A node that was paused while it started exited, and blamed the store](pause-during-start-ends-node.md) | fixed | a directory that hangs during a start is given up on after 20 s, not 10 s. |
| [A pause ended the dispute over a leader's wrong clock](pause-ends-a-dispute.md) | fixed before its release | on a slow store, a dispute lasts for four records |
| [While clocks disagreed, a date showed a stalled write seconds too soon](disputed-line-loses-its-hold.md) | fixed | none |
| [A store that was slow to accept connections was flooded with them](hedges-flood-store-with-connections.md) | fixed | a request that loses to its copy is still read, up to 128 KiB |
| [A build kept the old status page](stale-status-page-in-ccache.md) | fixed | none |
| [Three fixed seeds that the new features' draws brought up](three-seeds-after-the-features.md) | fixed | one more ballot in a handover that takes over a lease |
| [`GETEX` of a large value waited for memory that it held itself](getex-waits-for-its-own-room.md) | fixed before its release | a transaction that changes the expiry of over 32 KiB of values reads them twice |
| [A leap of the clocks put lost writes outside the span that a takeover named](leap-puts-lost-writes-outside-the-named-span.md) | fixed | none |
| [New settings were sent to a leader of 0.4.0](new-settings-reach-an-old-leader.md) | fixed before its release | none |
| [Release 0.4.0's `backup` drops expiries, and later backups kept the loss](old-backup-drops-expiries.md) | partly fixed. Nothing stops the old tool itself. | none |
| [A restored feed never deleted a key that expired just before the backup](restored-feed-misses-an-expiry.md) | fixed before its release | a backup's scans step over deleted rows and skip no gaps. A later backup spends one request on each new row that has expired and is not yet deleted. |
| [A SCAN failed while the peers' secret changed](scan-fails-while-the-secret-changes.md) | fixed | a node that has not yet had its SIGHUP counts a failed login or two for each of its peers' new connections |
| [After a leap of the leader's wall clock, an age showed a late write seconds too soon](leap-takes-a-late-batchs-hold.md) | fixed | none |
| [Campaigns that the store refused doubled the wait for the next](refused-campaigns-double-the-wait.md) | fixed before its release | none |
| [A stuck leader kept the lead for 5 s after a flaky spell](stuck-leader-outlasts-a-flaky-spell.md) | fixed | one more counter in `Store` |
| [A pause of the node hides a cut of up to 9 s, and a write that was given up commits](pause-hides-a-longer-cut.md) | fixed for a client that closes; no server can fix the rest | after a pause of 2.5 s, each connection's first writes wait 0.25 to 1 s, and get `LAGGING` if a close comes with them, for about as long again as the pause lasted |
| [After a pause, a whole pipeline got UNAVAILABLE from a sound store](pause-uses-up-a-pipelines-patience.md) | fixed | after a large read has failed, the next may wait 1 s more |
| [A read by date got LAGGING for a timestamp that its node had applied](pause-while-a-date-settles.md) | fixed | none |
| [A paused candidate of the first release led again, long after an upgrade](paused-first-release-leads-again.md) | fixed | a store that 28b78c3 made keeps that build's roots for good, as it did under that build |
| [A follower that had been paused led with a clock that was behind](paused-follower-leads-with-old-clock.md) | fixed | none |
| [A transaction that was overtaken by a pause blamed the store](paused-transaction-blames-store.md) | fixed | none |
| [A pickup that met a stall of the store pruned rows that it could not read back](pickup-prunes-in-a-stall.md) | fixed | a pickup whose warming fails waits for one more batch |
| [`PIN LATEST` and `PIN RECENT` could get `TOOOLD`](pin-of-the-present-too-old.md) | fixed | none |
| [Behind a balancer, a client waited for minutes on a hung node](ping-answered-by-another-node.md) | fixed | a `NODES` in place of a `PING` for each 4 s that a request waits, if the second connection reaches another node. Behind a balancer, a slow read may run on two nodes. |
| [A pinned read failed on a table that had been collected](pinned-read-misses-collected-table.md) | fixed | a checkpoint that is adopted for a waiting read is not warmed, so the reads after it are slower for a moment. A lost object now gives `CORRUPT`, and not `UNAVAILABLE`. |
| [An idle node refused most of a piped load of transactions](pipe-of-transactions-refused.md) | fixed | none |
| [The tail of a pipeline behind AUTH committed after a long pause](pipeline-behind-auth-outlives-pause.md) | fixed | a write that follows the login's reply within the hold, which lasts 1 s at most, gets `LAGGING` |
| [Without certificates, a peer link was checked only at its start](plain-peer-link-is-not-checked.md) | fixed | at the peak on 16 nodes, about 10% more CPU and 1 ms on a fresh read or a write |
| [The fault run's test of its own checker failed now and then](planted-trip-did-not-always-fire.md) | fixed | that test takes two to five runs of 20 s, and not one. |
| [A store whose listings were empty passed the trial](prefix-with-leading-slash.md) | fixed | The trial takes two more listings. |
| [`import` dropped rows and quotes from printed tables](printed-tables-misread.md) | gone. Printed tables are now refused. | cells in such a table are no longer unquoted |
| [`import` misread some printed tables](printed-tables-still-misread.md) | gone. Printed tables are now refused. | none |
| [A copy whose `cluster` has the same inode number becomes a second cluster](copy-with-the-same-inode-forks.md) | fixed | moving a store's files into another folder needs one `varve takeover --store-has-moved`. Renaming the folder does not. |
| [A process crashed as it began to look up a name](crash-in-detach.md) | fixed | a crash of a node or a tool. No answer was wrong. |
| [After a leap of the clocks and a handover, the horizon trailed too far](doubt-holds-the-horizon-at-a-handover.md) | fixed before its release | none |
| [Deletes of expired keys took room in the leader's queue](expired-keys-fill-the-queue.md) | fixed | none |
| [A filter left out a row whose value lay just before its parser in memory](filter-misses-a-neighbour-of-its-parser.md) | fixed before its release | none |
| [`backup --follow` made no room in a full store, and `--list` printed a span backwards](follower-stays-full.md) | fixed before its release | none |
| [Held batches overflowed each new link, and the lead kept moving](held-batches-overflow-a-new-link.md) | fixed before its release | none |
| [After a stall and a leap of the clocks, ages were too old](joined-line-delays-ages.md) | fixed | none |
| [A lasting dispute carried a failover's doubt along, and every age was refused](joined-lines-renew-a-doubt.md) | fixed | none |
| [One old disk lets a candidate pass over damage to the others](old-disk-vouches-for-damaged-ones.md) | fixed before its release | none |
| [A create in one erasure set was taken to have synced another](probe-syncs-another-erasure-set.md) | fixed, but open where a proxy or virtual addressing hides both MinIO's quorums and its drives | a MinIO pool whose sets lie on different servers is refused, which includes any of over 16 servers. With several drives, the key needs `admin:StorageInfo` |
| [A follower forgot a proof that waited for its record](proof-forgotten-before-its-record.md) | fixed | none |
| [A follower whose link kept breaking never used its leader's proofs](proof-lost-with-link.md) | fixed | none |
| [MinIO behind a proxy that hides its name was taken for a safe store](proxy-hides-minio.md) | fixed | Every S3 server but Amazon's needs `VARVE_S3_SYNCS=yes`, and gets MinIO's extra create after a 412. |
| [A proxy that dropped one header hid a bucket's versioning, and acknowledged writes were lost](proxy-hides-versioning.md) | fixed, unless versioning is turned on between two trials behind such a proxy | one more request in each trial on any S3 server but Amazon's. A key for MinIO needs `s3:GetBucketVersioning`. A bucket whose versioning is on, but leaves out the store's prefix, is refused too. |
| [A long purge was taken for a stuck leader, for ever](purge-handover-loop.md) | fixed | none |
| [`PURGE` left a key in indexes and timers, and values in a `--log-dir`](purge-leaves-keys-and-tails.md) | fixed before its release | `PURGE` reads the keys of all timers, and of the indexes' tables that have ended entries. Each node with a `--log-dir` reads and zeroes it, and takes no batch meanwhile. |
| [After a purge of the package, a new install never started](purge-leaves-old-cluster.md) | fixed | none |
| [`PURGE` said `OK`, and left a large value beside a shared one](purge-misses-a-value-beside-a-shared-one.md) | fixed before its release | a purge of a range that may have had large values reads every table of pointers once more |
| [A nearly full store keeps its reserve from a purge](purge-never-gets-the-reserve.md) | fixed | a spell of `FULL` lasts until the next flush, and after any job the next step, fit beside the reserve, and the leader writes that much more filler to find out |
| [A follower waited for the store between records that it already held](pushed-records-wait-for-the-store.md) | fixed | none |
| [After a pause of 40 s, a loader of `PUT`s was refused to its end](put-loader-refused-to-its-end.md) | fixed | none |
| [The Python client went on with another cluster's node](python-client-joins-other-cluster.md) | fixed | one more round trip for each new connection; a client must connect anew to a restored cluster |
| [Closing the Python client ended another thread's write before its deadline](python-close-abandons-write.md) | fixed | none |
| [The Python client reported a setting as refused after it had changed](python-config-set-error-but-applied.md) | fixed | none |
| [A Python client with one address spent its patience on dead connections](python-dead-idle-connections.md) | fixed | none |
| [The Python client could not tell a busy node from a dead one](python-gives-up-on-busy-node.md) | fixed | a PING on a second connection, for a request that has waited 4 s |
| [A Python snapshot whose pin had lapsed did not pin again, and said nothing](python-pin-is-not-taken-again.md) | fixed | none |
| [The Python client's RECENT missed its own write](python-recent-misses-own-write.md) | fixed | a second read, only when the first was too old |
| [The Python client lost a relative `tls_ca` when the program changed directory](python-relative-authority.md) | fixed | none |
| [A repeated call of the Python client resent past its token's life](python-repeat-outlives-token.md) | fixed | a call with the caller's token ends within 45 s |
| [A Python scan's pages outgrew a node's buffers](python-scan-small-buffers.md) | fixed | pages are smaller for a while after `OVERLOADED` |
| [A refused SELECT spoiled a pooled connection of the Python client](python-select-poisons-connection.md) | fixed | none |
| [A resent `config_set` could undo a later one](python-setting-lands-after-success.md) | fixed | `config_set` raises `UnknownOutcomeError` where it used to try again |
| [A resent commit of the Python client trickled in after its token had gone](python-slow-resend-applies-twice.md) | fixed | a resent copy that cannot arrive within 105 s ends as an unknown outcome |
| [Three small faults of the Python client](python-small-faults.md) | fixed | none |
| [The Python client's tls_ca also trusted the system's authorities](python-tls-ca-trusts-system.md) | fixed | a program that relied on both must put them in one file |
| [A Python write with the caller's token outlasted its 45 s](python-token-call-outlasts-limit.md) | fixed | none |
| [Over a narrow link, no copy of a Python write arrived by its deadline](python-write-late-on-narrow-link.md) | fixed | a large write takes a system call for each 16 KiB, not each 128 KiB |
| [The Python client could not send a write of about 6,000 bytes](python-write-of-6000-bytes.md) | fixed | writes are packed in Python, even with hiredis, and their values are copied twice |
| [The Python client gave up a large write that was moving](python-write-on-narrow-link.md) | fixed | a system call for each 128 KiB of a request |
| [Queued commands took twice the memory that was counted](queued-commands-undercounted.md) | fixed | a queued command's small arguments are copied once |
| [A store that a quick load filled stays full](quick-load-leaves-store-full.md) | fixed | a burst of large values raises the budget of background writes at once |
| [A write that timed out within 0.5 s replaced a newer one](quick-timeout-write-lands-on-newer.md) | fixed, but for a timeout under 0.1 s and a proxy that takes the replies, which no server can see | after a late half-close, writes wait for a round trip. Those that were uploading or looking up a key, or behind one that was, get `LAGGING`, as in 0.2.0. Those that were queued for the leader get `OVERLOADED`. |
| [A restored cluster with no new rows was refused after 0.1.0 had backed it up](quiet-restored-cluster-refused.md) | fixed | none |
| [Owners stocked at 0.5 MB/s when ranges began behind a backlog](ranges-begin-behind-a-stale-queue.md) | fixed | none |
| [A follower waited for a locked record that lay beyond the seal](read-ahead-waits-beyond-a-seal.md) | fixed | none |
| [A read-only drive in MinIO stopped every node's service for good](read-only-drive-stops-service.md) | fixed | A node whose key may read but not create now warns every 2 s, and does not exit. |
| [A read at a thaw missed an overdue write that was judged just after it](read-passes-a-write-judged-after-a-thaw.md) | fixed | none while no write is overdue. One that is now holds up the fresh reads that came after its arrival, and not only those after its verdict. |
| [A large read's wait for memory has no bound of its own](read-waits-for-memory-without-bound.md) | fixed | a read that would have been served after more than 40 s now gets `OVERLOADED` |
| [A node that never leads showed a record that a late fence then replaced](reader-shows-record-that-fence-replaces.md) | fixed | such a node copies a dead leader's unconfirmed records before it shows them, which takes one more round trip and needs room in the store |
| [Reads make a slow store seem too slow for the lease](reads-make-store-seem-slow.md) | fixed | up to 50 more connections from a leader to a slow store |
| [A node with an empty disk said that it was ready](ready-while-cold.md) | fixed | a cold node passes /readyz later, by the time that it takes to fetch its share |
| [A forged receipt overflowed a timestamp](receipt-at-the-end-of-time.md) | fixed | none |
| [The Python client's RECENT went back before what history() had read](recent-behind-history.md) | fixed | `history()` of a key with no versions makes a second request |
| [`RECENT` missed a write that the Python client sent with `execute`](recent-misses-execute.md) | fixed | the first `RECENT` read after an `execute` also sends `NOW`, and so needs a leader |
| [RECENT missed a write long after its deadline](recent-misses-overdue-write.md) | fixed | a follower that has only the store's word refuses `RECENT` once its newest batch is 6.5 s old, by the store's clock or the cluster's |
| [With a tiny ingest, refusals alone could keep it full](refusals-cut-empty-generations.md) | fixed | none. |
| [After a refused DISCARD, a GET answered QUEUED](refused-discard-leaves-multi.md) | fixed | none |
| [A node whose key had expired, or could not delete, ran on as if it were well](refused-key-is-silent.md) | fixed | A node exits once its key has been refused for 10 s, even if only for deletes. |
| [Clients that were set to another database overwrote database 0](refused-select-writes-database-0.md) | fixed | none |
| [A node aborted if epoll refused a new connection](refused-watch-aborts-a-node.md) | fixed | none |
| [A node on a relative store stopped when the folder that it began in was removed](relative-store-taken-for-moved.md) | fixed | none |
| [Other clients' renewals made a stall use up a pin](renewals-in-a-stall-expire-pins.md) | fixed before its release | none |
| [A node kept its certificate after a renewal](renewed-certificate-ignored.md) | fixed | three `stat` calls a second, on a node that has a certificate |
| [A node took the store for rolled back after a late record had replaced a fence](replaced-fence-taken-for-a-rollback.md) | fixed | One more get in each collection, for an ended epoch that has late creates above its fence. An epoch whose fence was replaced may keep a lost election's fence as well as its highest record. |
| [A store that replaces a record and then its twin loses a write](replaced-twin-loses-a-write.md) | fixed | a commit is followed by a look at the gate |
| [A node on a narrow link never finished replaying the log](replay-jams-a-narrow-link.md) | fixed | None where a poll of 32 records takes under 3 s. Elsewhere a poll asks for fewer. |
| [A node could crash as it exited, when a request outlived its store](request-outlives-its-store-at-exit.md) | fixed | none |
| [`require-watch` gave nil for a transaction that had committed](require-watch-applies-twice.md) | fixed | a program must handle an error where its retry on nil used to do |
| [The rerun of an interrupted restore gave no cause and no remedy](rerun-of-interrupted-restore.md) | fixed | none |
| [A resent write with a large value got FULL, though it had committed](resent-large-write-gets-full.md) | fixed | none |
| [A leader deleted a store that was nested under `reserve/` or `complaints/`](reserve-deletes-nested-store.md) | fixed | none |
| [A reset during a cut hung clients, and made ioredis drop its watch](reset-in-a-cut.md) | fixed | a dead client's connection keeps its place until the kernel gives up, about 15 minutes, as in 0.1.0. While the node is paused, the kernel ends a cut connection after 9 s and not 6. |
| [Each cold start stopped the horizon for a whole retention](restarts-stop-the-horizon.md) | fixed | the horizon trails by the time with no leader within the last retention |
| [A client that shrank its receive buffer and rested was reset](resting-reader-is-reset.md) | fixed | a cut that starts just as such a client reads again is noticed only after the kernel's next resend, or its third if the node's own link is down |
| [`restore --at` took an empty value for the newest backup, and refused the dates of `--list`](restore-at.md) | fixed | none |
| [A backup in a squashfs image could not be restored](restore-from-read-only-image.md) | fixed | none |
| [A restored cluster answered for a past that it never had](restored-cluster-answers-for-lost-past.md) | fixed | The cluster's state gains a field, which only a restored cluster uses. |
| [A cluster restored under a slow clock answered for a past that it never had](restored-under-slow-clock.md) | fixed | The cluster's state gains a field. A fast clock at the restore, or on the first leader, now moves the new cluster's clock. Reads by date are then refused until it is right again, or until the backup is restored again. |
| [A pin that was sent again left a second pin](retried-pin-leaves-second-pin.md) | fixed | `PIN` takes a `TOKEN`, and the command between nodes has one more field |
| [`revert` brought back a value that had expired, for good](revert-revives-an-expired-value.md) | fixed | none |
| [A follower's protocol could wait out a stall of the serving thread](ride-watchdog-off-after-a-pause.md) | fixed | one more lock in a turn that skips its poll |
| [On a slow MinIO, rivals spoiled a campaign that was about to win](rivals-spoil-a-slow-campaign.md) | fixed | up to three more reads in a contested campaign, beside others |
| [A rollback was never reported while the floor kept moving](rollback-missed-while-floor-moves.md) | fixed | a root grows by about 13 bytes. |
| [Running nodes acknowledged writes in a store that had been rolled back](rollback-under-running-nodes.md) | fixed | Up to 20 more one-byte gets a second on the leader, and 2 on a follower. A create that is answered 250 ms after the id is followed by another reading. A node exits if its newest record alone is lost, where a checkpoint might have covered it. |
| [After `takeover` as root, no node could lead](root-leaves-files-that-nodes-cannot-read.md) | fixed | for root on another user's store, one `fchown` for each file and folder |
| [On a slow store, a follower's search for the newest root never ended](root-search-starts-again.md) | fixed | a follower makes about eight gets for every four checkpoints |
| [Connections to S3 could take the descriptors of clients and peers](s3-connections-pass-their-share.md) | fixed | under a hard limit of about 14,000 open files, fewer requests go to the store at once |
| [A backup that was saved said that another had finished first](saved-backup-reports-conflict.md) | fixed | none |
| [A scan of memory timed out at once](scan-of-memory-times-out-at-once.md) | fixed | none |
| [The advice for SeaweedFS led to a store that does not sync](seaweedfs-never-syncs.md) | fixed | no setting accepts SeaweedFS. A cluster that is there must be stopped, and its objects copied to another store. |
| [A second copy of a deleted first record left a store that no node could lead](second-copy-of-deleted-first-record.md) | fixed | that of [the rule that cures it](late-twin-blocks-the-log-for-good.md), whose limits apply |
| [A node that leads a second time doubts a clock that nothing is wrong with](second-lead-starts-behind.md) | fixed | none |
| [Under `require-watch`, a second `WATCH` hid the loss of the first](second-watch-hides-a-lost-one.md) | fixed for a program that says how many it sends | none |
| [MinIO at its defaults, and SeaweedFS, were used though they answer before they sync](server-that-does-not-sync.md) | fixed | Users of MinIO must set `VARVE_S3_SYNCS=yes`. |
| [A service that waited for a store stayed failed once that was half made](service-stays-failed.md) | fixed | none |
| [SET with an expiry was queued, and the rest of its transaction applied](set-with-expiry-half-applies-transaction.md) | fixed | none |
| [A pin that forked processes shared was lost, or left behind](shared-pin-gaps.md) | fixed | a test of a flag for each row of a Python scan; a connection for removing a pin after the last child |
| [Short freezes added up in reads by age, if the lead changed between them](short-freezes-add-up-across-leaders.md) | fixed | none |
| [A shortened log is sealed, though the store's own note shows the loss](short-log-sealed-despite-its-note.md) | fixed | one more listing in an election without latches, beside the listing of the log |
| [After a short pause, bulk loaders slowed a node's writes 300 times](short-pause-collapses-bulk-load.md) | fixed | with over a quarter of `--client-buffers` in use, a close behind a large backlog is seen only when its writes have begun to run |
| [A large write outlived its client's timeout in a pause of under 1 s](short-pause-hides-a-timeout.md) | fixed | after a pause of 0.5 s, the writes of a connection with 16 KiB unread wait 0.25 to 1 s |
| [Pauses of the leader still used up pins and the retention](short-pauses-use-up-pins.md) | fixed | history is kept for up to a second longer after each standstill |
| [A full store with a short reserve lost its leader](short-reserve-loses-its-leader.md) | fixed | such a store takes fewer deletes at a time, and has more checkpoints |
| [A leader went on acknowledging after the store lost its last records](short-rollback-goes-unseen.md) | fixed if the newest records go, and bounded if a later one is spared | one more look for each record, beside the look at the gate; up to one listing of the log each second |
| [SIGHUP killed a node that was starting](sighup-kills-a-starting-node.md) | fixed, but for the time that the system's loader takes | none |
| [SIGHUP killed a node silently](sighup-kills-silently.md) | fixed | none |
| [The simulator let the product excuse its own doubt of the time](simulator-excused-needless-doubt.md) | fixed | none |
| [A node with a wrong clock exited when it asked about versioning](skewed-clock-fails-the-question-of-versions.md) | fixed before any release had it | none |
| [Dates of a dispute were served wrongly once the clocks had been slewed right](slewed-dispute-is-forgotten.md) | fixed | if the cluster's clock moves by over 0.1 s during a dispute, those dates stay refused, even where it was the store's clock that was wrong. |
| [A slot that is locked during a campaign holds it up for 10 s](slot-locked-during-a-campaign.md) | fixed | A record that lands during a campaign is left out if it is unmarked and the store is slow to show it. It was never acknowledged, and the node that took its writes sends them again. |
| [A slow burst widened a follower's link window](slow-burst-widens-link-window.md) | fixed | after a long wait for a reply, the window takes a few round trips to grow again |
| [One slow clock at a backup put every restored cluster ahead, with no way back](slow-clock-at-backup.md) | fixed | After a backup on a slow clock, the operator must back up again or tell `restore`. |
| [With two nodes on S3, one slow clock drags the cluster's back](slow-clock-drags-two-nodes.md) | fixed | none |
| [A directory whose clock was slow cost dates and ages at a cold start](slow-directory-costs-dates.md) | fixed | timestamps are behind by the directory's error until other nodes are heard |
| [A leader on a slow store, or with a slow way to it, was never replaced](slow-leader-never-yields.md) | fixed | complaints live longer on a slow store |
| [After a stall of a store that was already too slow, dates show a write 5 s before LATEST did](slow-leader-serves-reads-unheard.md) | fixed | as for any write whose confirmation was never logged |
| [One slow listing got all of a downtime's dates refused](slow-listing-erases-downtime.md) | fixed, unless no listing succeeds for a minute | new dates, and ages, wait for the listing |
| [A slow listing was taken for a rollback](slow-listing-taken-for-rollback.md) | fixed | none. In a live epoch a get now takes the place of a listing. |
| [After a pause, a leader never regained its lease while listings were slow](slow-listings-lease-never-regained.md) | fixed | a leader that dies just after a lapse is waited for three listings' time, if that is over a lease |
| [Slow lookups of names kept followers from their leader](slow-lookups-keep-followers-out.md) | fixed | while lookups take over 20 ms, a dial may go to a host's previous address once more |
| [A snapshot whose `PIN` was answered slowly took its lapse for an operator's `UNPIN`](slow-pin-taken-for-removed.md) | fixed | none |
| [Pipelined reads with a write behind them got LAGGING if the client read late](slow-reader-gets-lagging.md) | fixed | a pipelined write waits until the `LATEST`, `RECENT` and age reads before it have been fetched, unless they lie between two writes. |
| [A slow reader that shrank its buffer after connecting was still sometimes reset](slow-reader-is-still-reset.md) | fixed | while such a reader's resend timer is backed off, a cut is noticed only after the next resend, which can be 2 min away |
| [No node could start on a slow store](slow-store-no-node-starts.md) | fixed | a store that stops answering during a start is given up on 10 s after its last answer (and [one more try](pause-during-start-ends-node.md)), not 10 s after the first request. |
| [A store with a slow tail deposed a sound leader, again and again](slow-tail-deposes-a-sound-leader.md) | fixed | a store that stalls many requests gets a copy of each of them |
| [Candidates cut each other short on a store that wrote slowly and read quickly](slow-writes-make-candidates-duel.md) | fixed | with latches, after three claims in a row, a candidate that hangs is allowed at least 2 s, and then up to 8 s. A slow knock is followed by another. |
| [Full buffers closed small bystanders, whose writes then applied twice](small-holder-evicted.md) | fixed | a transaction of over 64 KiB can get `OVERLOADED` while it is queued, once three quarters of the buffers are in use |
| [A snapshot's pin was lost, or outlived its use](snapshot-pins-across-forks.md) | fixed | a parent that has closed a snapshot keeps a thread, and sends `PINS` once a minute, while its children use the pin |
| [If a tenth of requests got 503, nine tenths of uncached reads failed](some-503s-stop-most-reads.md) | fixed | a store with a real limit now refuses about one get in six, where it refused one in twenty |
| [A staging cluster took over production's backup store](staging-takes-the-backup-store.md) | fixed, unless release 0.1.0 made the restore and recorded no origin | a restored cluster's first backup to the store that it came from needs `--take-over ID`. |
| [Refused writes end fresh reads in a stall, despite deputies](stall-under-writes-stops-reads.md) | fixed | none |
| [After a stall of the store's writes, dates showed a write 7 s before LATEST had](stalled-leader-serves-reads-unheard.md) | fixed | as for any write whose confirmation was never logged |
| [One stalled listing kept the logs of earlier epochs for four times as long](stalled-listing-stops-collection.md) | fixed | Where whole listings of the log really take over 3 s, each leader makes one more of them. |
| [A partly sent value was held whole, and counted in part](stalled-replies-not-counted.md) | fixed | none |
| [Short stalls halved the writes on a wide link to the store](stalls-shrink-a-wide-link.md) | fixed | on a link that suddenly becomes narrow, the leader takes one more round trip to notice. At 8 Mbit/s some reads are now refused too, in [a case that was already open](bulk-load-collapses-a-narrow-store.md). |
| [A node that starts while a link inside MinIO is cut stays down](start-during-cut-link-exits-2.md) | fixed | a store that has really become unsafe is condemned about 10 s later |
| [A starting node took connections that it did not serve](starting-node-holds-clients.md) | fixed | a client that connects during a start must try again |
| [A state that took many records made every batch late](state-makes-every-batch-late.md) | fixed | a batch's first record is larger by the size of the state that it carries |
| [The password went to whatever listened at a stopped node's address](status-page-gives-password-away.md) | fixed | two round trips for each new connection with a password, and the new clients cannot log in to a node of 0.3.0 |
| [The status page said Healthy with nodes dead or the store stalled](status-page-says-healthy.md) | fixed | a node that is removed on purpose shows as a problem for 10 minutes |
| [A lone node with a self-signed certificate reported itself down](status-page-self-signed.md) | fixed | none |
| [A lone node whose certificate a private authority signed showed itself as down](status-page-with-a-private-authority.md) | fixed | none |
| [`status` and `/readyz` passed a follower that had lost the store](status-passes-a-node-without-its-store.md) | fixed | such a follower leaves its balancer, even if its caches hold all that its clients read |
| [`status` showed another cluster's health](status-shows-other-cluster.md) | fixed | one more connection at each tool's start |
| [Pipelines of a steady depth time out in a mild overload](steady-pipelines-time-out.md) | fixed | under a flood of lookups for writes, the newest get goes first after 2.5 s and not 0.75 s |
| [A slow but steady reader was closed as stalled](steady-reader-evicted.md) | fixed | none |
| [One step of compaction fetched small values for minutes, and writes were refused](step-fetches-for-minutes.md) | fixed | a table with many values to move is rewritten once for each 3 s of fetching |
| [STEPDOWN gave ERR after the lead had moved, and chose nodes that had lost the store](stepdown-err-after-move.md) | fixed | one more field in a probe. A node is refused as a successor for up to a second after one failed reading of the store. |
| [A copy of a stopped cluster, or one from just after an election, became a second cluster](stopped-copy-forks.md) | fixed | every move of a store needs one `varve takeover --store-has-moved`, and so does a copied folder of `varve up`. A node waits while MinIO's listing lacks the object `cluster`. |
| [Whoever could read the store could join as a peer, with no password](store-reader-joins-as-peer.md) | fixed. Every peer must prove the password, in an upgraded cluster too (Old releases). | nodes with different passwords no longer link. Peers have a version 7, and `cluster` an optional field. Until the change, each node of an upgraded cluster looks at the store every 2 s, and at the change every link is made again. Going back to 0.3.0 then takes one more step. |
| [A store whose servers disagreed on the date flooded the leader's log](store-servers-disagree-on-the-date.md) | fixed | none |
| [A store that became unsafe under a running cluster was used for good](store-turns-unsafe.md) | fixed | A leader makes 34 small creates every 30 s, and 130 after an outage, outside the log's lane. |
| [A lease that two stalls have stretched holds up a later failover](stretched-lease-outlasts-a-stall.md) | fixed | none |
| [After a change of leader, a date showed a write that took effect seconds later](successor-dates-a-late-write-early.md) | fixed, unless the leader dies before it can log a late confirmation | a byte in each batch, and about 12 more for each batch that took over 0.5 s |
| [`takeover` failed in a full or newly upgraded store, and wrote to a later format](takeover-fails-or-oversteps.md) | fixed | none |
| [A mistaken takeover lost writes, allowed stale reads and forked the log](takeover-of-a-live-panel.md) | fixed, but for reads on a panel whose every clock stood still | with deputies, a commit on Amazon's S3 takes two requests, and reads outlast a stall by only 30 s; a takeover takes 34 s |
| [During an upgrade, `takeover` outwaited panels that never lapse](takeover-trusts-old-members.md) | fixed. Nodes of 0.3.0 no longer run beside this release, and `varve upgrade` has replaced `--panel-is-dead` (Old releases). | a takeover from a leader of 0.3.0 needs `--panel-is-dead`; fresh reads wait for the store until enough followers are upgraded; nobody leads for 32 s after a takeover by the old tool |
| [A node that was frozen with its clock waits for a push from a leader that is long gone](thawed-node-waits-for-a-push.md) | fixed | a follower that hears nothing for 200 ms reads the store, where it waited for up to 3/8 of a lease |
| [Three seeds get an error that their faults do not excuse](three-unexcused-errors.md) | fixed | see each cause |
| [Bytes after TLS's goodbye were kept without bound](tls-bytes-after-goodbye.md) | fixed | a TLS hello must fit in one record, or arrive all at once |
| [A TLS client past `--max-connections` was not told why](tls-client-past-the-limit.md) | fixed | up to 32 descriptors beyond the limit, and a handshake for each refusal |
| [A client that shut TLS down waited for ever](tls-close-hangs.md) | fixed | none |
| [Over TLS, a write can start after its client has given up](tls-goodbye-hides-giving-up.md) | fixed | over TLS, a clock reading for each read and send, and up to 64 KiB more of a connection's input is read ahead |
| [Over TLS, a half-closed pipeline lost its tail to LAGGING](tls-half-close-refused.md) | fixed | a TLS connection that has stopped reading wakes its thread for each arrival, until its window is full |
| [An idle TLS connection kept a buffer as large as its largest read](tls-idle-connections-keep-buffers.md) | fixed | a small allocation for each read and large write over TLS; not measured |
| [A node with a bad certificate joined, and could be handed the lead](tls-peer-with-bad-certificate-joins.md) | fixed | a node whose own certificate is untrusted, expired or for another host no longer starts |
| [A token expired before its write had landed](token-expires-in-a-stall.md) | fixed | tokens are kept longer by the length of each stall |
| [A copy of a write could outlive its token inside a node](token-outlived-in-node.md) | fixed | a token's row is kept for 210 s, not 105 |
| [The configuration file was not read as TOML](toml-misread.md) | fixed | the build needs toml++, and text without quotes is now refused |
| [A request that announced too many arguments got no error](too-many-arguments-refused-late.md) | fixed | such a refusal is counted under no command in the statistics |
| [A tool kept another cluster's referral, and then exited in a short outage](tool-follows-another-clusters-referral.md) | fixed. It came with [the fix that lets tools follow renamed nodes](login-locks-client-out.md). | if a node and the address that it referred to are both silent, a survey of the nodes takes 4 s, not 2 |
| [`backup` and `restore` exited with 2 as one drive of MinIO returned and another left](tools-blame-the-store-as-drives-change.md) | fixed | on any S3 server but Amazon's, the tools take 3 s to refuse a mistyped bucket. With several drives they take 2.3 s to refuse an unsafe store. Both exit with 1 if MinIO has a drive away, or withholds its list |
| [The tools gave up when five neighbouring nodes were silent](tools-give-up-on-lost-zone.md) | fixed | a retry waits up to 2 s for all nodes to be asked |
| [The tools never learned of nodes that joined](tools-miss-new-nodes.md) | fixed | each tool makes one short connection every 2 s |
| [One transaction stopped a serving thread for 11 s](transaction-stalls-thread.md) | fixed | none |
| [The keys that a transaction wrote were copied outside every budget](transactions-pass-memory-limit.md) | fixed | a transaction that writes many keys may wait for memory, and get OVERLOADED after 3 s |
| [A large read ran out of time when its tables were collected under it](tripped-read-runs-out-of-time.md) | fixed for reads of keys | none |
| [The simulator noted a held task's time by the wrong clock](troubles-noted-too-short.md) | fixed | none |
| [A `LATEST` read misses a write whose turn came in its deadline's own microsecond](turn-at-the-very-deadline.md) | fixed | none |
| [On a narrow link to the store, a candidate never finished its twins](twins-outlast-a-narrow-uplink.md) | fixed | A candidate compresses the records that it adopts. It gives up a try that hangs 32 s later for each MiB of them. The S3 client still drops a silent request after 10 s. |
| [Two backups at once could destroy their store on MinIO](two-backups-replace-a-root.md) | fixed, unless drives hide objects and MinIO gives no sign of it | about 20 more small requests for each root of a backup, with three readings of its manifest, and one more root after a race. While a drive is away, a backup store keeps its garbage, and each backup exits with 1 though it is saved. On a MinIO with several drives, each sweep waits 2.3 s. A backup makes one sweep, and one more for each root. |
| [Two faults of clocks in one second gave a wrong date or age](two-clock-faults-in-a-second.md) | fixed before its release, but for what no server can tell | after a long freeze of the leader, short ages wait about 1 s |
| [A slow `init` or first backup could replace the id of a store in use](two-inits-replace-an-id.md) | fixed | on S3 servers other than Amazon's, a few more requests to make a store, and 2.3 s on a MinIO with several drives. An `init` or a `restore` that is killed or loses the store between its bid and its id leaves a bid that an operator must remove. |
| [Two power cuts of MinIO in one election left a gap in the log](two-power-cuts-in-an-election.md) | fixed | a candidate sends two gets of one byte for each unconfirmed record, where it sent one look. No step is added. |
| [A write could wait at the port without bound](unaccepted-connection-never-stale.md) | fixed | one system call for each accepted connection |
| [A failover takes up to two leases if the leader's records land unconfirmed](unconfirmed-records-delay-failover.md) | fixed | a write that comes while a create is overdue waits for one more create. A follower reads the store after a push is late by three eighths of the lease, not half. |
| [A write that its leader never confirmed was dated by its landing](unconfirmed-write-dated-by-its-landing.md) | fixed | if a leader dies without logging a write's confirmation, dates are refused from that write to the next leader's start. So are ages that fall over about 4 s into that time. |
| [A write passed its deadline, after a step of the clock that was never dated](undated-step-hides-lost-time.md) | fixed | after such a failover, writes with near deadlines can get `OVERLOADED` for a minute |
| [After a failed delete, a lost root made `restore` give an older backup](undeleted-manifest-restores-old-backup.md) | fixed before its release | backups fail while an older manifest cannot be deleted |
| [An unfinished first backup by the next release shuts this one out](unfinished-next-backup-locks-store.md) | fixed | after a later release's `restore`, its new format needs an `UPGRADE` |
| [After one server of MinIO had been down, another's outage left no leader](unhealed-latches-hold-up-a-failover.md) | fixed before its release | the leader sends two more `HEAD`s a second, on stores with latches |
| [A write that got UNKNOWN committed after a later DELIFEQ](unknown-write-passes-later-delifeq.md) | fixed | one empty commit before the first such command after an UNKNOWN |
| [An unmounted mount point was taken for a new store](unmounted-store-taken-for-new.md) | fixed wherever the machine holds any sign of the store. The rest [cannot be](../first-init-on-an-unmounted-volume.md) | A small file in the user's state directory for each store on a volume. |
| [A test's digest outlasted the retention](unpinned-digest-in-a-test.md) | fixed | none |
| [A leader stayed for good if those who could not reach it might not lead](unreachable-leader-never-lead.md) | fixed | none |
| [One unreadable record lost an acknowledged write](unreadable-last-record.md) | fixed | a node that reads the log's end from the store sends a look beside each get. Nobody leads while the last record exists and cannot be read. |
| [One follower with no route to its peers deposes a sound leader](unroutable-follower-deposes-leader.md) | fixed | the only survivor of three or more nodes waits a lease, not half of one |
| [Stores that lose acknowledged writes were accepted](unsafe-stores-accepted.md) | fixed where a node can see the fault, and open where it cannot | one more request to MinIO in each trial. Stores that were accepted are now refused, and a trial on a MinIO that does not sync needs `VARVE_ACCEPT_NO_JOURNAL=yes` too. A key for MinIO needs `admin:ServerInfo`. |
| [Two requests had a content type that was not signed](unsigned-content-type.md) | fixed | none |
| [A leader checked its batch only once it was durable](unsound-batch-reaches-the-log.md) | fixed | the leader makes one more pass over each batch's keys, which was not timed |
| [`UPGRADE` forgets an old node when the lead moves](upgrade-forgets-old-node.md) | fixed | for 10 s, a new leader also refuses for an old node that left up to 10 minutes ago |
| [An upgrade ended the old log before records that MinIO's absent drives hid](upgrade-misses-hidden-records.md) | fixed for drives that MinIO reports away | while a drive is away, no log of 0.2.0 or earlier is upgraded, and no node of this release succeeds a leader of 0.3.0 |
| [An upgrade from 0.2.0 loses the last records if MinIO misses them meanwhile](upgrade-misses-the-end-of-an-old-log.md) | fixed where MinIO reports a fault of its drives, and open where it gives no sign | none |
| [The upgrade broke a live pin in a store that 0.2.0 had made](upgrade-refuses-pinned-past.md) | fixed | none |
| [`upgrade --through` took a time in seconds as proof](upgrade-takes-seconds-for-proof.md) | fixed | none |
| [An upgrade lost the last writes, if MinIO hid them and reported no drive away](upgrade-trusts-a-late-report.md) | fixed. On such a store a node refuses an old log, and `varve upgrade --through TS` needs the log to reach that timestamp (Old releases). `tests/e2e/durability/test_offline_upgrade.py` has the tests. What follows is the first fix, which is deleted. | on a MinIO with several drives, 2.3 s more to close a log of 0.2.0 or earlier, or to succeed 0.3.0, even after its handover or in a store that it only made. Both wait while a drive keeps failing. |
| [One kind of step that did not fit kept all others from freeing a full store](urgent-merges-keep-store-full.md) | fixed | a full store can have more than 16 runs |
| [A drive of MinIO that was away for a moment stopped a node's service for good](vanished-drive-stops-service.md) | fixed | one more get for each trial |
| [The Python client failed under another name, and at a link-local address](vendored-client-and-link-local-address.md) | fixed | none |
| [On MinIO, `verify` ignored anchors and latches, and could drop what it had found](verify-ignores-anchors-and-latches.md) | fixed | a listing and about 20 gets for each `verify` |
| [`verify` passed a log whose last records were lost or hidden](verify-passes-a-marked-end.md) | fixed | one more get |
| [`verify` passes a restored store that has lost `origin`](verify-passes-lost-origin.md) | fixed | none |
| [`verify` did not check the values of the last records](verify-skips-last-records.md) | fixed | none |
| [`verify` said that a stopped store was changing](verify-takes-anchor-for-change.md) | fixed | none |
| [`verify` failed on a sound store that had a folder named `backup`](verify-trips-on-backup-folder.md) | fixed | none |
| [In a bucket with versioning, MinIO gave a latch's old bytes, and acknowledged writes were lost](versioned-bucket-gives-old-latches.md) | fixed | on MinIO, even with one drive, versioning must be off or suspended, for backups too. While it is on, no write is acknowledged and no node starts. A bucket with Object Lock cannot suspend it. |
| [Collection of the log slowed down without end on a versioned bucket](versioned-bucket-stalls-collection.md) | fixed | While the whole log cannot be listed, what earlier leaders left uncollected stays. |
| [A serving thread let go of a View with no ordering against the scans thread](view-reused-without-ordering.md) | fixed | up to four atomic operations in each turn of a serving thread |
| [An overlay that ignores syncs was accepted](volatile-overlay-accepted.md) | fixed | none |
| [A connection that waited at a paused node's port was closed for silence](waiting-connection-taken-for-silent.md) | fixed | the kernel also probes connections that wait to be accepted, on every port, and resets one that is cut off for 6 s |
| [EXEC committed unguarded after a refused WATCH](watch-inside-multi-commits.md) | fixed | a difference from Redis, which lets such a transaction go on |
| [Beside a dispute between the clocks, a date lacked a write](weak-evidence-beside-a-dispute.md) | fixed | once a store's clock that was wrong for minutes is set right, dates near the writes of that time stay refused |
| [DIGEST ran on after its client had gone, and one SCAN could take 5 s](work-outlasts-its-client.md) | fixed | a page of SCAN with a costly pattern is shorter |
| [A write just after a pause was refused at once as too late](write-after-pause-refused-early.md) | fixed | a follower that was paused for 2 s always dials its leader again, which takes two round trips |
| [With deputies, a read missed an overdue write that was still waiting for the store's date](write-awaiting-a-date-is-missed.md) | fixed | fresh reads wait for the store, despite deputies, from the arrival of a write with `NOTAFTER`, and not only from its verdict. In a stall of the store, such a write holds them up until it is refused, after about 3 s. |
| [A write took effect after its deadline, and after the read that had settled it](write-lands-after-its-deadline.md) | fixed | while a write with `NOTAFTER` is past its deadline and not yet in the store, all fresh reads wait, and then get `LAGGING`, with deputies too |
| [A write that waited through a pause at a port that had just opened was applied](write-waits-at-an-opening-port.md) | fixed | none |
| [A missing bucket or a wrong key gave exit code 1](wrong-bucket-exit-code.md) | fixed | none |
| [A successor with a wrong clock spoiled the dates before it](wrong-successor-blurs-earlier-dates.md) | fixed | none |
| [A new or restored cluster with few inodes lost its leader for good](young-cluster-out-of-inodes.md) | fixed | a cluster's first leader writes 64 small objects, and `restore` writes and deletes 400 |
| [Leaders that died young left a full store with no leader for good](young-leaders-wedge-full-store.md) | fixed | A candidate that finds no room may collect a checkpoint that slow nodes still hold. They find the newest (V6). |
