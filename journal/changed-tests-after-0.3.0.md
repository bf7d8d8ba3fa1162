# Tests and promises that changed with latches, deadlines and exact dates

A model that wrote none of them read the changes from `dc27ab18` to `f1893562`.

| Change | Verdict | Why |
| --- | --- | --- |
| Simulated MinIO has latches from `init` | **Narrower** | The election without latches, after an upgrade, no longer meets MinIO's random faults. Keep some seeds without them. |
| `test_lying_store.py` fails only `log/` | **Softer** | A checkpoint could cover the hidden record. Spare only the write that confirms it. |
| The pipeline that cannot be held has 300 s, not 60 | **Looser** | A stall of minutes passes, on any store. Allow it only on MinIO. |
| `STEADY_LEASE` | Slightly looser | No fault test uses it. Its tests no longer notice a lease lost under load. |
| Promises: deputies outlast a stall by 30 s; a lost object may give `UNAVAILABLE`; longer failovers; `OVERLOADED` after a freeze | Weaker | These are costs of fixes. None allows a wrong answer. |
| Promises: deadlines, false misses, takeovers | Stronger | They cover more faults, but now assume that replaced bytes never return. |
| Horizon limits in `MadeUpTime` and `Restarts` | Moved with the fix | History must last longer, and may outlast the retention by a failover. |
| `wait_until_ready` awaits a first record | Restored | It hid reads just after a restart. Now only a new store waits. |
| Simulator excuses "drives are away" | Tightened | Any slow log request excused a missing table. That now needs an outdated checkpoint too. |
| Simulator accepts `OVERLOADED` near a deadline | Tightened | It needed no fault. Now it needs a faulty clock. |
| `CheckAge` allows for late batches | Tightened | The log's own word excused a read. It is now checked against what clients saw. |
| `Ages.DatesBetweenTwoStepsStayReadable` expects a value | Restored | Too new a state passed, until a later write was added. |
| `LogFormat.Batch`, release data | Restored | The released bytes are back, and 0.3.0's stores are kept. Earlier stores keep every check. |
| Two token tests wait longer | As strict | Tokens live 200 s longer. Expiry is still checked. |
| `LateRecord`, `test_unsynced_minio.py` | As strict | They follow latches. The write was never acknowledged, and the targeted step still fails. |
| `Migration.IsSafeToKillAtEveryRequest` | As strict | It still tries every request until the old log is deleted. |
| `Vouching`, `VanishedDrive`, `require-watch`, `LOGIN`, oversized requests, damaged backups | As strict | Each demands the fixed behaviour exactly. |
| Log lines are awaited; a second flood precedes replies | As strict | The assertions are the same. |
| Simulator's latches, false misses and `MostClock` | As strict | They allow only live latches, injected misses and clocks that were seen. |
| `deputies.pml` loses two negative searches | Stricter | Deputies no longer confirm records, and a takeover may now be mistaken. |
| Dates in the audit and simulator, `CheckLanding`, `TakeDrivesInTurn`, `wait_until`, the sweep's wait | Stricter | They remove a margin, or add a check or fault. |

The first three rows were then mended as advised: one seed in eight begins without latches, the store's fault is as it was, and only MinIO gets the longer time.

## Later changes

A model that wrote none of them read the changes from `a907fd1e` to `54f4a5e4`. Where a row says that an old test passes, it was run once, on a lightly loaded machine.

| Change | Verdict | Why |
| --- | --- | --- |
| `roots.pml` has anchors | **Looser** | Each checkpoint is anchored before its root is sent, and no anchor is ever hidden or deleted. So the one search that holds under a power cut does so whatever becomes of the roots. Old roots have no anchors, and a real search carries on if it cannot list them. Keep a search without anchors, which holds. |
| `S3Line.KeepsItsOrder…` replaces `test_pipelines_of_a_steady_depth_are_only_slowed` | **Looser** | The old test failed on an overloaded machine, but nobody showed that it was wrong, and it passes. The new one has no node, no deadline and no pipeline, and checks no order if it is 0.5 s late. Keep both, and run the old one with the fault tests. |
| `CostlyElection.IsNotWon…` tries 3 seeds, not 20 | **Looser** | Three would show the old bug, but not a rare remnant of it. Try all 20. |
| The test of a resent pin allows any `REPIN`s | **Looser** | It had caught a needless renewal, which was then fixed. The old test passes, so restore it. |
| `test_backup_store_with_room…` keeps 2 backups, not 1 | **Another workload** | It now restores both, but the bug was found with `--keep 1`, which passes. Run both. |
| `CheckTakeover` reboots the panel in half of its runs | Wider, with a gap | It claims that nobody leads until the panel is outwaited, yet looks only after 8 s of the 30. Look at 30 s too. |
| A renamed node is followed with the default patience, not 2 s | Slightly looser | The old limit passes, but no promise names it, and the bug was a lockout for good. |
| With deputies, `outlive_roots` awaits a leader before its third fault | The old scene was wrong | It could take the whole panel away and then demand a leader, which D3 forbids. Three nodes still miss the same roots. Runs without deputies are unchanged. |
| With deputies, `start_cold` begins with the last leader | The old scene was wrong | A node with no seat must not lead alone. It never tries a lone deputy, which may. |
| With deputies, three checks of a stopped store count from 30 s | As strict | That is the promise, and the stop is 29 s longer. Reads meanwhile must be fresh. Only other tests demand that they are served. CI now has this run. |
| `Excuses::Barred` and `IsBarred` replace faults that spared the panel | Stricter | They follow D3, from the faults and the records sent, and excuse nothing without a panel. One fit node that reaches a member ends the excuse. While the panel changes, either panel can bar a node. |
| Dates in the audit and simulator | Stricter | With right clocks, the audit allows 10 ms beside a cold start too. A wrong clock excuses only dates near it, not the whole run. |
| The simulator takes holds from unchecked lines | Slightly looser, with the fix | More ages may leave out a late write, but only one that no client had seen. |
| `WrongSuccessor`, `OpenBugAreRefusedOnce…` | Stricter | They try more dates, and forbid any wrong answer. |
| `log.pml` has stamps, and three cuts | Stricter | Like the simulator, it assumes that a record which lands again after a cut has another date. |
| `D4_NOT_BY_IMAGE` | As strict | Only the name changed. `model/searches` still lists it among the known limits. |
| Simulated MinIO syncs later; the audit's has its default idle timeout; two tests warm no cache | Stricter | Each removes a kindness. |
| `BallotTest.CountsRefusals…`, a refused key, a full backup store | The old tests were wrong | Each relied on a bug. The new ones demand the fixed behaviour exactly. |
| A record on too few drives is now an acknowledged one | As strict | Only such a record must be awaited. The old fault must now be outlasted. |
| `LastCrumbs` replaces a count of objects | As strict | It holds the election itself, with no other room. |
| `test_upgrade_guards.py` has default timeouts | As strict | The short ones kept expected failures quick. The refusal must now name the old node. |
| The fixtures of `test_verify.py`, the busy node, S3's mocks and `varve-next`; an export's 3 more bytes | As strict | They follow the fixes, and every check remains. |
| Other expected failures became ordinary tests; ledgers, expired certificates, `import` | As strict or stricter | None lost an assertion, and the two inputs that `import` now catches are still tested. |
| `test_garbage_that_cannot_be_deleted_fails_no_backup` holds a blob | As strict, for a narrower promise | Its assertions are the same. A manifest that stays now fails the backup, which its own test demands. That one restores nothing afterwards. |
| `test_every_form_of_when_reads_its_moment` takes the true time | Slightly looser | It checks the promise exactly, but allows 10 ms where it allowed the gap between two writes. It would seldom notice a client that dropped a date's microseconds. |

Another model judged the last two rows. The first six were then mended as advised. The test of steady pipelines is unchanged, but runs beside the fault runs, before CI loads the machine. Nobody measured why it failed under load.

## With disputed dates, healing and drains

A model that wrote none of them read the changes after `44dec33f`.

| Change | Verdict | Why |
| --- | --- | --- |
| `CheckDates`, and the audit's `dates-are-right` | Stricter | A wrong clock excused seconds. It now excuses only its own error, if the store can hide that, and nothing in the audit. |
| The audit allows `ERR` for 2.5 s after a wrong clock begins to lead, and while such a leader is flooded | **Looser,** with the fix | Those dates were guessed, and are now refused. No wrong answer is excused. |
| `date_gives_an_earlier_state` picks its read by `sure` | As strict | The forgery is the same. |
| `CheckAge` counts a step between the answer and the connection's past | The old rule was wrong | It looked for steps by true time, which a freeze moves. It allows only what the clock really gained, and the bounds in true time are unchanged. |
| A leader's full queue is an excuse from its start until the next | The old rule was wrong | A claim that never starts does not end a leader's verdicts. The queue must still be full, and a claim alone no longer begins the excuse. |
| `LastingPartition` allows no time for a large state; a ledger's entry of 0.3.0 proves no death | Stricter | Each removes a kindness. |
| Two tests of `Restarts` allow `ERR` near writes | Looser, and **narrowed** | They gave up more than the product does. One again demands 1.5 s more of dates. On an exact store, the other spares only the write's own moment. |
| `AFastFirstNodeDoesNotMoveTheClock` and `ColdStarts` read over 1 s after the write | Looser, with the fix | The old dates were tried, and get `ERR`. The first test **again reads** its old date, which must be right or refused. |
| `test_clocks.py` waits until dates are served | Slightly looser | It checks the same answers. Only the scenarios bound the wait. |
| `timeline_test.cc` and `DateSettling` follow the removal of `Timeline::AtDate` | Stricter | The story has no slack for the store's spread, and every date of an old format must be refused. |
| A drain that runs out of time may give its last write `UNKNOWN` | The old test was wrong | It needed a verdict within 1 s on any machine. Only one write may lack it, after 4.8 s, and none may go unanswered. It would not notice a drain that always ended so. |
| The test of a drain's slow write | Stricter | It awaits a later write before it looks, and an acknowledged one must be there. |
| `verify` of a shortened log may name a missing mark | As strict | It must still exit with 1, and it passed the same latches just before. A leader does delete a mark that it sent twice. The failure that led to this was not captured. |
| A start outwaits a missing bucket, and no longer ends "at once" | The old tests relied on the bug | The node must now serve its data afterwards. `test_a_wrong_bucket_or_key_is_a_wrong_setting` still demands code 2 for a mistyped name. |
| An authority is replaced on both nodes; a pin's loop stands still until it can have lapsed | The old tests relied on bugs | The assertions are the same. |
| A call is stopped at each line, in place of one lock that is held at a fork | Stricter | That lock is gone, and the only one left has a test of its own. |
| `import` of an empty export is no longer expected to fail | Stricter, with a gap | It tries a pipe. An empty file still passes, and has no test. |
| The restore's 14 MiB as 224 values; signals in a child; `F_SETSIG`; the stand-in's `WITHDEADLINE`; helpers that moved | As strict | Every assertion remains. |
| A new scenario of a leap before a handover was dropped | No loss for that bug | Its author found that it passed without the fix. The test of `WallReadings` stays. |
| Other expected failures became ordinary tests; more mount points, steps of a roll and calls that hang; one sleep less before a date | Stricter | None lost a fault or a limit. |

The new tests were read for ways to fail on a busy machine. Most were also run under TSan and on MinIO, twelve at a time on two cores. The first two of these were seen to fail.

| Test | Fault | Mend |
| --- | --- | --- |
| `test_a_slow_init_replaces_no_cluster` | The held `init` gives up after 28 s, and its rival needed 23 s even under a light load. It failed in both loaded runs. | It waits for the rival's second bid. A killed `init` now shows the message. Both fail on 0.3.0. |
| The audit's `dates-are-served` | With `overload` just after `wrong_clock`, it broke 141 times. A narrow link delays the probes by which a leader corrects its clock. | The excuse for a flood, above. The reviewer wrote it, and the author of the fix took it up. |
| Two tests of drains | They did not wait for SIGSTOP to take effect. | They do. |
| `test_failed_drives.py` | A passing refusal of the write that sets up a test would fail it. | That write, before any fault, is retried in one fixture and two older tests. |

## With a busy successor, and large values uploaded again

A model that wrote none of them read these changes, up to `e7fca9fd`, and ran nothing.

| Change | Verdict | Why |
| --- | --- | --- |
| `held-through-failover` spares a read that is `_crowded_out` | The old rule was wrong, but the new is **looser** than it need be | In a flood, a read between two writes may get `LAGGING`. But the excuse asks for no flood, and `failover-is-no-overload` judges only writes. So such a read now passes in a quiet failover, where a write would not. That check has since been made to judge it too, with a forgery. |
| `test_failed_drives.py` expects a wait for a bucket or a trial, not code 1 | The old tests relied on the bug | They now demand the warning and a right read, and a failed trial with no sign still gives 2. The fixture stops its node with SIGTERM, so none follows a kill any more. |
| `test_what_waiting_cannot_cure…` loses its bucket | Slightly looser, with the fix | It forbade any wait, though MinIO's answer can be false. The test that remains demands code 2, but only the word "bucket", and not the 3 s. |
| `OutOfTime.OpenBugFailsALargeValueOnASlowMinio` replaces a commit of over 1 MiB; `GoesThroughTheLog…` is deleted | **Looser,** since a fix was undone | Neither old test was wrong, and neither was released. A write that had to succeed is now expected to get `UNKNOWN`, and is a known issue. The larger commit is no longer tried. The test at 0.55 s no longer checks that a blob was made. |
| `CostlyElection.TakesAtMostFifteenRequests…` is no longer expected to fail | Stricter | The scene and the limit are the same. |
| `OpenBugShowALateWriteInAnAge…` adds a short stall | Stricter | The old case keeps its numbers, and each must fail by itself. |
| Fixtures for a copied store, a cluster that is ahead and a killed `init`; the balancer's wait as a parameter | As strict | The old tests keep every assertion and limit. |

## With late batches, a bound on events, and backups while drives are away

A model that wrote none of them read `1a0c5b05` and the changes up to `c4999cfc`, and ran nothing.

| Change | Verdict | Why |
| --- | --- | --- |
| `CheckHold` subtracts steps and slews | The old rule was wrong, but the new is **looser** than it need be | It took the clock's time for true time. But `MostGained` reaches to the sightings on either side of the hold, and includes gains that are not yet dated. So a step just outside a hold can cancel its check, while `CheckAge` still allows the whole hold. Subtract only what was gained within it. |
| Holds also come from `View::late` and whole late lines, and the longest counts | **Looser,** with the fix | More of the product's own claims widen two bounds of an age, and only `CheckHold` verifies them. Both bounds in true time are unchanged. No new planted bug shows that a false hold is caught. |
| `LargeCluster` fails beyond 32 million events | Stricter than the hour alone, **looser** than 900 s | The comparison supports chance as the cause. But the bound uses the older, faster run. At the later one's speed, 900 s is 25.6 million, which 12 of the 13 schedules also meet. The seed took 18.4 million. Each event may now cost five times as much unnoticed. |
| The test of steady pipelines runs alone | **Looser** conditions, with the same assertions | It needs its store to keep pace, but that the failing run was starved is only inferred, and four runs with a lagging store passed. It should measure that pace, to tell the two failures apart. |
| `test_a_backup_that_a_hidden_rival_replaces…` replaces two tests | **Looser** | The expected failure demanded that the later backup be kept. It may now be replaced if it exits with 1, so it was never confirmed. The fault is softer too: the drive is reported away only after the first table, or that backup would be refused before the race. |
| Two tests expect "is saved, but" with a drive away or failing | **Looser,** for a narrower promise | They were not wrong: such a backup used to succeed. The changelog says so. Healing and sweeping are checked as before, but the test of healing never demands code 0 after the drive's return. |
| Three inputs with the key `ID` now stop `import`; a fuzzer's seed has `IE` | As strict, for a **narrower promise** | They were not wrong: the manual of 0.3.0 calls `ID,Indonesia` data. The same keys must be stored with `--headers keep`, which is an upgrade step. |
| The warning of versions is tested after a suspension | The old test relied on the bug | It ran a cluster on a bucket that loses writes. New tests demand a refusal there. |
| A key that may not see the erasure sets gets code 1, not 2 | As strict | That was an expected failure. The refusal must name the permission. |
| A write's own `NOTAFTER` no longer overrides its wrapper's | The old test was wrong | It contradicted an expected failure. Both orders are now tried. |
| Two tests of a lost tail also delete from `reached/` | As strict | One follows the new step, and the other shows what is left of the bug. A new test demands the refusal. |
| `test_late_writes.py` and `Contender::Stand` are split; the newest redis-py skips one new test | As strict | No line of a test is lost. The skipped one is of a tool, and runs with the others. |
| Other expected failures became ordinary tests | Stricter | Their scenes and limits are the same. |

## Made as strict again

A model that wrote none of the changes above took up the six that were called looser.

| Change | Now | Why |
| --- | --- | --- |
| `CheckHold` and steps | Stricter than before | It subtracts only what the clock is seen to have gained within the hold, and each step is such a sighting. |
| More kinds of hold | Stricter than before | A hold is checked from every commit that it covers, and against the leaders' sighted clocks. Only commits after the first get 10 ms of doubt, since a follower knew the clock 2 ms ahead in seed 31002714. This found [a wrong answer](bugs/late-write-makes-ages-stale.md). In place of a planted bug, `Hold.*` forges four false holds, all of which the old check passed. |
| When holds are noted | The old way was wrong | They were noted at each look and each answer, which missed one that lasted a few milliseconds under a read that was answered seconds later (seed 16009456, and it seems 16018632). They are now noted at each look, and as a read uses one. |
| `LargeCluster` | As strict in events, **still looser** in time | The bound is 25.6 million, and the seed takes 19.5. Events do not depend on load. No limit on their cost is safe: the same run takes 10 to 19 minutes, as the machine is busy. |
| Steady pipelines | **Still alone** | No form is both as strict and safe beside other work. It demands answers within 4 s from a store that must keep a real pace, and to skip it when the store lags would be an excuse. A failure now says how many gets the store took in each second, and one under heavy load showed 37 to 158 in place of 160. |
| The hidden rival | The fault is restored, and the outcome exact | It runs with the drive away from the start too. The rival must exit with 1 and give its reason, and the slow backup must exit with 0 and be the one restored. That the later backup is kept is not demanded: it is never confirmed, which is the recorded cost of the fix. |
| Healing by a backup | As strict, for the narrower promise | A backup must exit with 1 while the drive is away, and one must exit with 0 after its return. |
| The doubtful sweep, with 707e34e4 | That change was sound, and the test is now stricter | A first backup is refused there, as the changelog says, so the test needed one before it. But it only ever looked for the warning. It now leaves real garbage, which must stay until a clean backup, and restores what was saved. |
| `value_after_giving_up`, also in 707e34e4 | As strict | The same five steps moved into a helper. |

It also read these, and ran none.

| Change | Verdict | Why |
| --- | --- | --- |
| `held-through-failover` spares a date that a later fault left unsettled (38b12969) | The old rule was wrong, and the new is slightly **looser** than it need be | The guarantees let such a date wait, and the fault must begin within 2 s of it, and before the reply. Other requests are judged as before, and three forgeries show it. But a spared read is not judged at all, so one that was refused with no wait, just as the fault began, is left to `errors-have-causes`. |
| `LastUpload` in `test_failed_drives.py` (80b617de) | The old scene was wrong, and the new is as strict | It could lock a second copy of a marked record, which must be awaited. The fault and the 8 s are the same, and a lock during the campaign is added. |
| `LongHandover.KeepsTheLease…` waits for the step down (bb2ff3f6) | As strict | It could take the old leader for the new. The write, the handover and the heir are demanded as before. |
| `OpenBugAFollowerThatHasLostTheStore…` expects `UNAVAILABLE`, not `LAGGING` (fe989539) | As strict | It still demands the value, and is still expected to fail, with the word that the guarantees give. |

One change is this model's own, and is judged below: the simulator's recorder now notes a false miss of the watch's `HEAD`, as it did for every other request. No rule changed.

## With exact holds, faint headers and folders that refuse writes

A model that wrote none of them read the changes after `707e34e4`, and ran nothing.

| Change | Verdict | Why |
| --- | --- | --- |
| `UK,x` then `ID,b` is expected to fail (69fc608d) | **Looser,** since a fix was partly undone | The old test was not wrong, but no reader can meet both it and the manual. Such a header is now stored as a row with code 0, and so are its table's rows until one repeats a key. Three variants must still stop. The expected failure looks only at the exit code, and any exception satisfies it. |
| Three inputs with the key `ID` are data again | As strict, for the promise of 0.3.0 | The same keys must be stored, now with no option and no warning. They no longer run with `--headers keep`. |
| `test_a_faint_header_is_neither_stored_nor_skipped` puts `ID` below a gap | Slightly **looser** | The old input is now data, and is tried only without `--headers skip`. Nothing would notice if that option dropped its row `ID`. |
| `test_status_fails_while_no_large_value…` awaits the blame (552cdb77) | **Looser** in time, and stricter otherwise | It was expected to fail, and its author saw it pass unchanged. It demanded code 1 straight after a refused upload. `status` may now say healthy for up to 60 s in each round, where the fix needs two failures a second apart. But it must name `blobs/`, so no other failure passes for it, and must recover with no further upload. |
| `test_stopping_together.py` takes the best of five tries (858ec29a) | **Looser** than the patch that it came from, which CI never ran | The 6.5 s are the same, and start earlier. The old bug fails every try, but a drain that is too long only at times would pass. Neither form times the exit, or holds it to the manual's 5 s. |
| `test_a_backup_with_no_voucher…` deletes from `deltas/` (f5d3c90d) | As strict | The voucher moved there. If another object were deleted, the refusals that it demands would not come. |
| `WatchTap::Exists` notes a false miss (72290baa) | The old record was incomplete, and the new is slightly **looser** | No rule changed, but a false miss now excuses what a lost store does on that node, until shortly after the watch next reads the id. It does so even if the node shrugged the miss off. The object must exist both at the request and at the answer, so only an injected fault counts, and no wrong answer is excused. |
| `NoteHolds` runs as a read leaves out a write, not at each answer | As strict | Every hold that widens a bound of an age still goes through `CheckHold`. One that is missed narrows the bounds, so it can fail a sound run but excuses nothing. |
| `CheckHold` | Stricter | From the first commit it has the old 3%, and subtracts no more than before. The later commits and the leaders' clocks are further checks. As before, it cannot refute a hold if no client ever saw a later write. |
| `CheckAge` ends a late line's hold where a successor's clock resumes | As strict or stricter | That end comes from the product's own `ResumedAfter`, but can only shorten a hold. The five bounds are unchanged. |
| `lose_the_tail`; more names and reads in the tests of guards and `RECENT` | As strict or stricter | The same steps moved into a function, and every old case remains. |
| Two tests in `test_late_after_a_cut.py` repeat a try that they sent too late | The old tests were wrong on a busy machine, and the new are slightly **looser** | They drop only a try that missed the manual's limits: 0.25 s for the close, and the pause's length plus 1 s for the write. As many are judged, and too few on time fail the test. But a slow reply to the newer write makes a try late too. So a fault that shows only when the node is slow after its pause is retried away. |

Another model read the later change to `NoteHolds`, which ends a hold at the applied timestamp and notes each late batch's gain. It judged that as strict on answers. One old slack may now apply more often:
a slew just before a batch, which nobody saw, is subtracted too, and could excuse a hold that is too long by some milliseconds.

The removal of `reached/` in `test_a_value_that_only_the_last_record_names_is_checked` has had no review. Nor has the new starting point of the lead in `test_only_the_operator_can_blame_the_backups_clock_for_a_lead`.
