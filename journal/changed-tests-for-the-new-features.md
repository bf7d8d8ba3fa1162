# The tests and checkers that changed with the new features

A model-made review, by a model that wrote none of the changes. It read every change to an existing file of `tests`, `sim`, `model`, `scripts` and `.ci` from 3d1d9db4 to 8b51999d, those after 35d57a81 only briefly.
The verdicts come from reading, unless a run is named. New files were not reviewed. No limit of time, count or rate was raised, and no seed, search or planted bug was removed.

## Less strict, or looser than described

| Change | Verdict |
| --- | --- |
| `Stage::Inspect` leaves out the checkpoint with which a node [jumps into an epoch](bugs/three-seeds-after-the-features.md) | **Weaker than described.** The case is fair, since that node could tell the leader nothing. But a process began in epoch 0, so the first checkpoint of every process was left out too. That is now mended, and seeds 1 to 400 and 2000 to 2499 pass. The exemption still lasts for as long as the node keeps that checkpoint, and not only until it reaches the leader. |
| `FlakyStore.DeposesNoLeaderThoughItsFollowersAreLucky` is [replaced](bugs/stuck-leader-outlasts-a-flaky-spell.md) | **A narrower promise, for a sound reason.** The old test kept a leader whose records failed for 3 s after the followers' store was well again. The simulator's older limit demands that just such a leader be replaced, so both could not hold. The new test has the same assertions and 3 s in 20 seeds, but its followers see failures throughout, which is easier. What is given up: a leader that is unlucky for over a lease, while no follower sees a failure, is now deposed. The two tests of a minute on a flaky store are untouched. Nobody planted a bug to see the new test fail. |
| `BallotTest.LeavesALeaderThatAnswersMoreTimeWithAFlakyStore` | The same change. It still checks the 5 s, and now the lease too. |
| `CopyWasOvertaken` allows the new error "could not be copied" | **Loose, but it excuses no older error.** It needs that text and a change of expiry. But a write that later committed counted as overtaking itself, and any earlier write of the key with a failed copy counts as under way for ever. Leaving out the write itself passed the same 900 seeds, but was not kept, since CI's other seeds were not run. Its rule in `error_rules.cc` asks for no least length of the trouble. |
| `Batches.CountAsUnconfirmedUntilTheirLastPartIs` is replaced | The builder no longer knows of parts, so that assertion has no unit test now. `DatesOfALargeBatch.LeaveItOutUntilItsLastRecordIsConfirmed` and the simulator cover batches in several records. |

## As strict

| Change | Why |
| --- | --- |
| The audit's digests of a backup and its restore end before `~~lease/` | Every older scratch key is `~` and then a lower-case letter, so all are still covered. The check of digests skips only that form, and would now judge one with no bounds. The audit does not check that expiries survive a restore. `test_backups_and_exports_keep_expiries` does. |
| `stopped_store_refuses_writes` waits out a durable panel | The wait is 0 in every other mode. In that mode it demands acknowledgements instead. |
| `Excuses::Barred` | Without a durable panel, the new term contains the old one, so the result is the same. With one, a seat that has restarted counts as out of reach, but only while some seat really is. |
| `may_meet_lost_tail` lets a node exit and start again | It is set only just before `takeover --accept-loss`, and for the rest of that run it takes any fatal `CORRUPT`. |
| `check_takeover.cc` | Other panels are judged as before. A durable one may lose only writes in the span that the takeover names, and none if a sound disk is left. |
| `CHANGES` need not be answered in 4 s | The manual says so, and no older request is exempt. Nothing limits it from above, even with a short `BLOCK`. |
| The oracle, and the states that may justify a refusal or a `HISTORY` | With no expiry, they give what they gave. Point reads must now match in their expiry too. |
| `AwaitSpace` counts the rows at the leader's timestamp | The same without expiry |
| `check_horizon.cc`, `check_reads.cc`, `AwaitReaping`, `CheckFeed` | Only more checks |
| `Holding.TheEndOfTheLogInTheStoreProvesNothing` holds back elections | The same assertions. Without that, a new leader would now end the state that it tests. |
| `Holding.ALeaderWhoseRecordsHangIsReplacedThoughItsLooksSucceed` | 3 s where it was 40 s, though now only after a write |
| Three expected failures leave `test_missing_defences.py` | Each has a passing test in `test_users.py`. |
| Cases that expected expiry, or a CSV file's unnamed first column of numbers, to be refused | Those are now features. Other refused forms took their places. |
| `Dispute.PutsABatchInDoubtIfTheStoreShowsAFreezeBeforeItsLeadersLastRecord` is gone | It was newer than 3d1d9db4, and went with the function that it tested. What replaced that has its own test. |
| The test of `SCAN` takes its pages from all nodes | Stricter |
| The status page is fetched with a password, and several signatures changed | The same assertions |

## Changes of workload

| Change | Effect |
| --- | --- |
| The simulator draws consumers, expiry, filters and durable panels | Every seed takes a new course, so `failed-seeds.txt` no longer replays its faults. Some plain scans and plain panels gave way to the new kinds. |
| 60% of plans have one zone | Shared caches are tried more, and deputies across zones less than half as often. |
| Test stores get a session of their own, as nodes have, and CI runs fewer stages at once | Tests meet a less crowded machine. None asked for that crowding, and no limit moved. |
| Seats' disks are slower when the panel is lost | Harder, since the power now fails during syncs |
| Tests take other ports | None |
