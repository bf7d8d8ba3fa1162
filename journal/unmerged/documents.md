# Changes to the documents that the unmerged fixes need

## Late writes (tls-goodbye-hides-giving-up: fixed; abandoned-write-commits-later: partly fixed, with a proof for the rest)
- Known issue becomes: "**A newer value overwritten** by a write that its client had given up, if a proxy or a short cut held it (under 2.5 s, or 6 s if the client does not close), or it had already left for the leader, which judges it within 2.9 s" | same advice.
- Changelog: "A write whose client has closed, reset or said TLS's goodbye is no longer sent to a leader, even if its upload or a failover was under way. Idle connections are probed every second, and the first request after a missed probe waits 0.25 s (`varve_client_cuts`). A connection inside `WATCH` or `MULTI` outlives a cut by a minute, and its `EXEC` gets `LAGGING`."
- Replaced test: the TLS xfail is now test_no_write_starts_after_its_client_has_given_up_with_a_goodbye (4 variants; held behind a DIGEST, not a store delay; all fail on the old binary).
- Tester: time out and close (plain, TLS goodbye with and without FIN) during a failover, a slow upload, a 3-5 s cut; check that half-closed pipelines and 20,000 idle connections are still served.
## Refusals (oversize-request-repeats-pipeline, refused-discard-leaves-multi: new, fixed; refused-select: two holes closed)
- Drop "`DIGEST` still answers after a refused `SELECT`" from the README.
- Changelog: "A request past a size limit gets `ERR` and keeps its connection, so clients no longer send their pipeline again." "A `DISCARD` that gets `OVERLOADED` ends its transaction." (PROMISES LIM-3 and LIM-4 said that the connection closes.)
- Replaced tests: the `value` and `count` cases of test_a_bad_frame..., test_a_client_that_sends_all_of_too_large_a_value_learns_why and RequestParser.RefusesAFramePastALimitFromItsHeader expected the close. The new ones check the same limits, and that the pipeline goes on.
- Tester: oversized WATCH, MSET and SET in pipelines and MULTI, with each library; SELECT 1 before AUTH.
## Memory (read-waits-for-memory-without-bound, lookups-not-counted: fixed)
- Drop both known issues ("Memory past the budgets, from deep pipelines of conditional writes", "A large read that waits for memory").
- Changelog: "A read waits at most 40 s for memory. The lookups of conditional writes are charged to the reads' budget, and a leader's own are limited to 64 MiB."
- Replaced tests (please have them checked): ReadIsRefusedOnlyIfItsLineStandsStill asked for the old rule. In ReadsThatGrowSideBySide..., ReadsThatPassStarveNobody and ReadsThatPassKeepOnlyTheirOwnLineMoving (renamed) the crowd took over 40 s, so each read is shorter; counts and assertions are the same.
- The manifest (3 MiB) and answers to peers (32 MiB a link) stay outside the budgets, but are bounded; docs/commands.md says so.
- Tester: deep pipelines of UPDATE on uncached keys with --store-delay, on many connections; a crowd of 64 MiB GETs.
## small-holder-evicted, retried-pin-leaves-second-pin, tls-client-past-the-limit (all new, fixed)
- Changelog: "When `--client-buffers` overflows, only the largest holders on any thread are closed. A transaction of over 64 KiB gets `OVERLOADED` while it is queued once three quarters are in use." "`PIN` takes a `TOKEN`, and both clients use it, so a resent pin leaves no second one." "A TLS client past `--max-connections` gets `ERR`."
- Replaced test: test_the_largest_holder_is_closed_when_memory_runs_out filled the buffers with a MULTI, which is now refused. tests/e2e/test_full_buffers.py checks both (largest closed, 150 small ones kept).
- Tester: overflow the buffers with unread replies and half-sent requests on 8 threads; kill the leader during db.pin(); the new clients against 0.1.0 nodes (they drop the token).
## After the review of these fixes (t4-large-write, t4-cut-outlasts, t4-lookup-line: fixed; all three scripts pass)
- Known issue on late writes: add "or it was part of a pipeline that took over a second to arrive after a fault".
- Changelog: "After a pause of over 1 s, a connection with 16 KiB waiting has its writes held for 0.25 to 1 s, and a close behind them is giving up."
- idle-connections-starve-store: new, fixed. Changelog: "Idle connections to the peers' and HTTP ports no longer take the store's descriptors under a small limit on open files."
- many-uncached-keys-time-out: the leads on HISTORY (does not time out) and EXISTS (does, within the 4 s promise; now in the limits). Not a bug.
- ioredis-loses-watch stays partly fixed, with its xfail: the bytes are the same as a valid transaction's, and the attempt is in journal/ioredis-first-exec.patch. Known issue unchanged.
- Measured: 12,000 idle connections cost 4% of a core (probes and looks), with no false cut in 20 s.
- Tester: timeouts with large writes across 1-4 s pauses; open-loop writers across such a pause (must be served within 1 s).

## Writes after a pause, and a stalled log
- README: drop "A write just after a pause of a minute or more can get OVERLOADED early". Change the row "LAGGING for a write to a node that started while nobody was writing the log" to add "or took over a second to find the log's end, if it has no host clock and no --trust-clock"; to avoid: "Route by /readyz, or send it again". It stays open for those nodes: stalled-log-taken-for-freeze.md shows two runs that such a node cannot tell apart, in one of which the write must be refused.
- CHANGELOG: A write just after a follower's pause is no longer refused early. A node with a host clock or --trust-clock no longer takes a stalled log for a freeze.
- Replaced: Refusals.OpenBugTakesALogThatStoodStillForAFreeze is now the four StalledLog.* tests. Freeze.IsNotReportedByANodeThatStartedWhileTheLogStoodStill now runs without a host clock, since only such a node raises the alarm that it asserts.
- Tester: a follower now breaks its leader link whenever it was silent for 2 s, or paused for 0.35 s before the first reply. Try SIGSTOP of 0.3 s to 2 min on a follower, also just after a failover, with writes sent at the thaw.
## A warming node's slow peer; seeds 122090070 and 121081661
- README: drop the row "UNAVAILABLE on a node that is still warming, if a peer is slow". docs/testing.md: 121081661 is traced (collected-manifest-delays-jump.md). 122090070 is hung-job-keeps-store-full.md. Both are new journal files, state fixed. 205192 passes at 4b34c71 and at 03af1bb; I have no commit at which it fails.
- CHANGELOG: A slow peer no longer fails a read on a warming node. A store that has room again takes writes though an upload hangs. A follower that is far behind no longer pauses when the checkpoint it wanted is collected.
- Tester: start nodes with empty disks, narrow one peer's link or slow its store, and read through another that is still warming; count store gets in an all-cold start. Fill a store, hang a table upload, free room: writes return in 20 s. Check that a truly full store with slow uploads still frees space.
## Narrow new leader (K18), and a given-up write that held the window
- README: drop the row "LAGGING on followers, behind a new leader whose link is narrow". guarantees.md, row "More writes are offered": drop ", though a new leader on a narrow link can leave a follower LAGGING". New journal file given-up-write-holds-the-window.md (fixed).
- CHANGELOG: Followers stay current behind a leader whose link is full: one whose probes are 0.75 s late asks on a second connection to the same peer port, and reads the log from the store. A write that was given up in a failover no longer holds up others.
- To check by someone else: sim_network.cc gives the side link (only) its own share of a bottleneck, as TCP does. The audit has 7 more seconds of narrow heir and the check narrow-heir-leaves-none-behind (old binary: broken 488 times; new: kept). The model needs no change: the side answer is ProvedRead in lease.pml.
- Tester: narrow or delay the leader's peer traffic under a flood and check LATEST on followers for staleness, also with the leader paused, frozen or deposed meanwhile; a cut-off follower must still refuse after 5 s.
## Distant follower (your D2 lead), and the excuses
- The lead was real: with a store over 8 times slower than the leader's, a restarted follower stayed behind for good (simulated time; not rerun on real processes). New journal files: distant-follower-stays-behind.md, dropped-follower-is-no-successor.md.
- README known issue, no test yet: "A follower whose store is over eight times slower than the leader's waits for the next checkpoint to catch up after a restart, and cannot while over 64 MiB is written between a cut and its loading of that checkpoint."
- CHANGELOG: A follower that reads the log more slowly than it grows now jumps to the next checkpoint. STEPDOWN can choose a follower that the leader has just dropped.
- Tester: restart a follower behind a store proxy that adds 250 ms, under 1,000+ commits a second; it should be current just after the next checkpoint. Writes sent through it at the jump get UNKNOWN.

Excuses removed: 670d21e (a pause counts twice, and counts before the write came); 33cb67b and 6f18421 (left behind; ab91252 and 33cb67b's closed ticket were already gone); c9a6048's dropped follower; the fault run's "a node still filling its disk waits for a silent peer".
Excuses that remain:
- 57d146c/e741c6d (false alarm of a freeze): narrowed to the start of a node with no host clock, and to real stopped clocks. No safe cure: stalled-log-taken-for-freeze.md.
- An early deadline after a narrow or cut link, or on a node whose clock stopped (kClockStopped, the rest of the old "frozen" allowance). The node cannot know that delay, and a later deadline could outlive a token. Without it 19 of 3,000 seeds fail, all under narrow or cut links.
- e2ae0c0 (the chosen successor then failed): a real fault after the choice; the reply is UNKNOWN since lease's change.
- c9a6048's "a peer is slow with a record counts as reading the log": a real fault of that peer's store request, which costs a replaying node 1 s once in 5 s. 12,000 seeds passed without it, but I changed nothing in the product, so it would fail again.
- The audit's causes.py excuses a large value whose node is paused or cut off during its upload; docs/commands.md says so. Not touched.
Two new seeds at 6aa38cd, both refusals and neither fixed:
- 604445: on an idle leader with no counted clock, a read by age waits for the next record (Assess: `timed` needs fresh_at), 0.37 s here, before a store stall took the rest. check_errors' Ahead allows a heartbeat only for ages under 0.5 s. It is in time's area.
- 603143: UNKNOWN for a pipeline of conditional writes, with a tiny window. The leader's lookups ran one at a time, 0.2 s each, asking a peer. Only 2.4 s of the 3.5 s is excused; I did not find what fills the short gaps between the questions. It may be what 205192 was.
## Will fail CI, not in my area
The audit broke connections-stay-open in 2 of 2 runs (directory and MinIO) at 148ac24 plus my last commits. A connection that a live client opens to a paused node is closed at the thaw, 6.5 s later, with "its machine has stopped answering" (Connection::WatchSilence, conn's file). My guess is that a socket that is not yet accepted has no keepalive, so its silence is the pause. Record: (outside the project) (connection main.operator.20979, n3.log); delete it when done.

## lapsed-lease-never-regained, unconfirmed-records-delay-failover: fixed
- README: drop the row "A failover of up to two leases", and the sentence "A store whose requests take over half of the lease ...".
- CHANGELOG: A leader takes a lease of four store requests' time if that is longer than `lease`, so any store under 1 s away is served. On a slower one its log names the `CONFIG SET lease` to send. A leader that gets no replies from the store is replaced as quickly as a dead one.
- guarantees.md, "The leader dies": "a little over one lease" -> add "(or four of the store's requests, if longer)".
- Tester: a record's lease now stretches with the store's latency (rule F12, src/log/store_pace.h), and no batch is sent behind an overdue create. Try delays of 0.3 to 0.95 s with kills, stalls, heavy writes and `lease 100ms`; lost replies to the leader's creates; 1.1 s and the logged remedy.
- Simulator: both excuses for unconfirmed records are removed, and the failover allowance is 1/8 lease tighter.
## stepdown-err-after-move: fixed
- README: drop the row "`ERR` from a `STEPDOWN` that did move the lead".
- CHANGELOG: `STEPDOWN` gives `UNKNOWN`, not `ERR` or `NOLEADER`, when the leader did step down but the named node did not take over, or no successor was seen. `STEPDOWN`, SIGTERM and complaints pass over a node that has lost the store.
- Tester: STEPDOWN (named or not) and SIGTERM with one follower's store refused or hung; STEPDOWN to a node just paused. On a store of 1.1 s the lead should come to rest within 90 s.
- Checkers changed for the new word only, please check: sim/run/check_errors.cc, error_rules.cc, tests/faults/judge_errors.py (same conditions as for the ERR before).
## Fixed, new files: old-leader-wins-its-handover, slow-listings-lease-never-regained, root-search-starts-again, lasting-partitions. Open, new: two-handovers-on-a-slow-store
- README, add: "| On a store 0.25 s or more away, a few seconds more than promised without a reachable leader, if the first new leader is cut off too | Allow for it in timeouts. |"
- CHANGELOG: On a slow store a named successor gets time to take over, slow listings no longer keep a lease lapsed, and a follower's search for the newest root always ends. A leader that serves too few finds the right successor even if that node has just led.
- Simulator: 30% of seeds now end with lasting partitions (sim/run/lasting_partition.cc), after all other checks. "no node that most reach leads" in your 100,000 is mine.
- Tester: partitions of any shape with 5 to 7 nodes right after a round of STEPDOWNs; --store-delay 420ms with the leader's peer port dropped; kill the leader on a slow store after hundreds of checkpoints. The greeting between nodes (kGreeting) is now request and answer.
## recent-waits-for-a-leader: partly fixed. K32: long-waits-after-failover.md, not reproduced (new State word; index as you like)
- README row becomes: "| `RECENT` is held for a lease when a busy leader dies, so with a lease of 3 s or more it gets `LAGGING`. Ages wait for the next leader. | Use `--trust-clock` where it is true, or read by timestamp. |"
- README, untraced waits: 48 failovers on loopback waited at most 1.8 s; TCP backoff is still the likely cause.
- CHANGELOG: With no node that may lead, followers serve `RECENT` behind a dead leader's last record, once its lease is over.
- Tester (please give this one priority: it relaxes L1): new rule L11, a --never-lead node applies an unconfirmed last record after its lease, and Proof carries a slot. Freeze a busy leader (with its clock) whose followers are all --never-lead, with --fan-out 1, thaw it, and check LATEST on every node against acks from every node.
- For flow: seed 703626 (on my tree, 10:58) gets CORRUPT with no excuse: kLogGarbled is not prolonged across the follower's backoff (up to 500 ms) when its next get is held. No wrong answer. I did not touch it.
## root-search-starts-again, second part: a follower searches for the newest root after every fourth pickup (about eight gets)
- Replaced test, please check: SlowStore.LetsTheNamedSuccessorTakeOver (mine, today) wanted OK from STEPDOWN, which at 950 ms can pass its documented 15 s and say UNKNOWN. It now wants OK within 15 s, and always that the named node leads the very next epoch.
- Lasting partitions: 2 of 40,000 seeds failed before my last two commits (602540, 622893); both pass now.

## ext4 with no journal: fixed (refusal). proxy-hides-minio.md: new, fixed
- README: drop the "Lost writes ... no journal" row. In the "unsafe or wrong store" row drop "MinIO behind a proxy". In "A write undone" drop "sent twice to a full store".
- README quick start: `up` is refused on a disk with no journal. Add: "If it says that the disk has no journal, put `VARVE_ACCEPT_NO_JOURNAL=yes` before it for a trial." `demo` and `bench` need nothing.
- CHANGELOG: replace "Commands warn of a store on ext4 with no journal" by this upgrade step: "A directory on ext2, or ext4 with no journal, is refused by `init`, `serve`, `up`, `backup --to` and `restore --store` (exit 2). While the nodes are stopped, add a journal with `tune2fs -j` and mount it again. To accept the risk, or to serve until you have a backup, set `VARVE_ACCEPT_NO_JOURNAL=yes` (`/etc/varve/environment` for the service). `verify` needs nothing."
- CHANGELOG upgrade: "Every S3 server but Amazon's (also one behind a proxy that changes `Server`) now needs `VARVE_S3_SYNCS=yes`."
- tests/rig sets VARVE_ACCEPT_NO_JOURNAL on import, so CI needs nothing. (outside the project) and testers' scripts need it in their environment.
- Replaced tests: the two ext4 tests -> tests/e2e/test_no_journal.py; the proxy and full-MinIO xfails of test_open_gaps.py -> test_unsynced_minio.py (the latter waited 60 s for no ack; it now counts 8 attempts with no ack, then gives room).
- Tester: try every command on a loop image with ^has_journal, with and without the variable; MinIO behind a name-hiding proxy; a resent log create on a full MinIO.
## minio-read-error-overwrites-fence: partly fixed (new rule L10, model/fences.pml). minio-unsynced-own-bytes: fixed
- README: drop the "A write undone by a power cut of MinIO" row. Replace the "Two nodes that acknowledge writes" row by: "**A lost write**, if a failing store lets a fence replace the last record of a leader whose lease had lapsed, and that leader then dies | Give MinIO sound drives." (OpenBugLastRecordOfADeadLeaderIsLostUnderAFence)
- Untested, no test possible here: the wait for MinIO's sync covers one erasure set only.
- CHANGELOG: "A new leader checks its fence again before it acknowledges anything, and followers wait for its first record. A failover takes about two more round trips to the store."
- Replaced tests (please have checked): LogTest.FenceConfirmsWhatIsBefore... -> OwnFence... + FenceOfAnotherNodeWaits...; the to_follower fuzz rig now starts from a checkpoint that names the peer (a bare fence no longer makes a node dial); StoreWithNoRoomAndNoReserve.GetsALeaderFromTheLog... writes 4000 records, not 2000 (its store was within 1% of the reserve's size, so FULL was a right answer: it failed 36 of 100 seeds on main; now FULL in 0 of 100); test_a_follower_waits_for_a_sync_of_minio moved to test_unsynced_minio.py and counts 4 unanswered fences in place of a 60 s wait.
- Seen once: SeededNarrowLink.LeavesTheLeadersOwnWritersAFairShare seed 5 failed (others ~790 < 1000) under an unrelated shift of timing. It is fragile, or flow control has a second stable state.
- Tester: kill/pause leaders and candidates behind a proxy that drops If-None-Match for one log PUT, or loses the answer to a fence; failover and STEPDOWN times on slow and on full stores.
## New journal files, all fixed: rollback-under-running-nodes, note-passes-after-new-checkpoint, minio-drive-vanishes-under-create, read-only-drive-stops-service. Now fixed: copy-of-store-taken-by-backup-store, versioned-bucket-stalls-collection
- README: the "unsafe or wrong store" row keeps only the unknown unmounted volume. Drop the versioned-bucket row (docs/stores.md still advises against versioning).
- CHANGELOG: "Running nodes exit with `CORRUPT` if their store is rolled back." "A store that is read-only no longer ends a node, and `serve` exits with 1, not 2, if a key that has worked is refused." "Collection goes on if the whole log cannot be listed."
- CHANGELOG upgrade: "After 32 changes of leader since its last backup, `backup` needs `--not-a-copy` once."
- COST, for the speed pages: on every S3 server but Amazon's each create is now followed by a get (one more round trip for each write; not measured). The leader also makes up to 20 more one-byte gets a second, and a follower 2 (docs/sizing.md's bill).
- Replaced tests: test_collection_does_not_list_... -> test_collection_goes_on_if_the_whole_log_cannot_be_listed (whole listings must stay, for late creates: the simulator's garbage check needs them); the copy xfail -> test_backup_of_a_copy.py; test_verify_does_not_visit_blobs_one_by_one now waits for the root (since verify reads the last records it counted 300 values in a race).
- UNEXPLAINED: one fault run on MinIO (seed 151651, busy machine, 10:45) broke "answers": node .12 dropped 40 connections whose requests had waited 11 s. Its logs were rotated away. The same seed held on the later tree. Perhaps the long pause and the new connection rules.
- Tester: roll MinIO or a directory back under load, by much and by little; hide MinIO's drive; make it read-only; check that no node exits falsely after long pauses with fast collection (retention 1s, checkpoint-interval 100ms).

## Flaky xfail (landed 14b812f)
Replaced tests: the freeze and all-clocks-fast xfails of test_unknowable_time.py became deterministic scenarios (UnknowableTime.*).
Cause of the CI failure: XPASS. clock_shim.c let a timerfd fire during the pause, so the leader's loop lost its timers, and all five reads got LAGGING (repeated here).
## Restore under a slow clock; horizon early
README: drop "The backup's value for a lost timestamp" and "TOOOLD up to a second early". Journal index: both fixed.
CHANGELOG: A restored cluster's clock starts from the latest of the restore's machine, both stores and its first leader, so a slow clock cannot make it reuse lost timestamps.
guarantees.md, horizon: "trails by at most two checkpoint intervals" + "and, for one retention after a change of leader, by up to 1 s that the new leader made up". "One wrong clock does not move the cluster's": except a fast one at a restore or on its first leader (dates are then refused).
Replaced: Simulation.OpenBugMovesTheHorizonEarly -> MadeUpTime.* (seen to fail); the restore xfail -> test_restore_clocks.py (seen to fail).
Tester: restore and first leader with each clock slow or fast (dir, MinIO), then GETAT/PIN/READAT lost timestamps and dates. Many failovers with a short retention: TOOOLD must not come early.
## The store's clock as a witness; ages; PIN; second restore
README: drop "Reads by age that are too old...". Change the dates row to "Reads by date or age that are off, while the store's clock and most nodes' are wrong or frozen together" (test: StoreClockAndDates.OpenBug...). Add to the issues with no test: for one store round trip after a leader thaws with no takeover, an age can be too old on a follower that hears only the log, or that trusts its clock while its leader does not.
Journal index: age-after-whole-cluster-freeze fixed; new, all fixed: age-too-young-after-restart, pin-of-the-present-too-old, simulator-excused-needless-doubt.
CHANGELOG / upgrade step: keep the store's clock within 1 s of the nodes', or reads by new dates get ERR. Ages no longer leave out a freeze of the leader, or gain from a restart. PIN LATEST/RECENT pin the moment of the grant, never get TOOOLD, and on a cut-off node get a write's error rather than LAGGING. Backups record how far the cluster's clock is ahead; restore skips that, and warns when clocks differ.
guarantees.md "A wall clock is wrong": new dates are refused while the store's clock disagrees.
Tests changed, please have checked: Ages::StepAllClocks now steps the store's clock too (two of its tests expected dates and ages to be served with every node off the store, which is now refused; StoreClockAndDates covers that case). UnknowableTime.* became store_clock_test.cc (its freeze xfail had run with trust_clock on). Simulator: the store's date is carried on the client's clock; long pauses are 1.5 times as long; ages are checked in true time. clock_shim.c re-arms timers after miss().
Seed 556001037 failed once on my tree at 10:35 (NOLEADER 1.1 s after its node took the lead; no clock fault in it). Not traced.
Contradictions: pause/frozen VM, pins under overload and HISTORY's limit agree in today's docs.
Tester: freeze all nodes (with and without wall clocks) and read ages at the thaw; skew only the store's clock (MinIO) by 1 to 3 s; PIN through failovers; restore twice after a fast clock.
Also fixed (shown by the stricter simulator, fixed seeds 155 and 2010): a new leader that had not heard the last one to its end lost up to 1 s.
Seed 558000689 fails on my tree (STEPDOWN UNKNOWN while tiny records split each batch, 2.2 of 3.5 s). The larger cluster state may add to that; not traced.
The ABOVE is in (outside the project) (4 commits), since it touches others' files.
