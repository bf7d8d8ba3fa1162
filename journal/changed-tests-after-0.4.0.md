# The tests that changed after 0.4.0

A model-made review, by a model that wrote none of the changes. It read every changed or deleted test, checker and promise since commit c50b8c8e.
The question for each: is it as strict as before, or does it follow a change of the product that was decided beforehand?

## Looser with no such decision, and made strict again

| Test | What had happened | Now |
| --- | --- | --- |
| `NarrowStore.CarriesWhatItCanAndKeepsTheLease` | It failed once the simulator's draws changed, and was given a second in which to build the reserve. That dropped the link that is narrow from the start, with its checks of reads and of the lease. | `NarrowFromTheStart` has the old steps and limits, on seeds 1 to 20. All hold but the first round's 800 rows, which 4 seeds miss (708 at worst). That one is expected to fail. |
| `TooSlowMinio` | It passed only because its epoch had no latches, which no cluster on MinIO can have. | It has latches, and is expected to fail: writes get `UNKNOWN`. |
| `LeaderEndsAfterAStall` | After every power cut, the date that must be served moved to as much as 3.6 s after the next leader's start. Dates in doubt end at that start. | The old date if the confirmation was logged. Otherwise the start itself, if the clocks are right. With clocks 0.1 s or more off, even 0.6 s later is refused, so those cases keep the later date. |
| `RestartedNode.DoesNotTakeTheLastRecordBeforeAFailoverForNow` | It failed, and was made to wait for the confirmation before the kill. The failure was the new rule F9 at work, but the kill straight after a write was no longer tried. | Both run. After the immediate kill, the age may leave out that write and nothing earlier. |

## Still looser

| Test | What is lost |
| --- | --- |
| `audit-deputies` moved from a directory to MinIO, where deputies are now the default. | No audit or fault run has deputies on a directory, so they never meet a mount that turns read-only. `tests/audit/run --deputies 2` still does that. It was not run for this review. |

## Weaker, as decided

| Change | Why it stands |
| --- | --- |
| Dates from a crashed leader's last write to the next leader's start get `ERR`. About a dozen tests wait for the confirmation before their crash, and three more expect or allow `ERR`. | [Dates in doubt](dates-in-doubt.md) were to be refused. Their other assertions are the same, and new tests pin both ends of the refusal. It has a cost beyond refusals: an age in that time can lack an acknowledged write that 0.4.0 showed, within the 5 s that the manual allows. |
| The simulator allows `ERR` for such an age, and lets it stop short of such a write. | It takes the span of a doubt from the product's own calendar, so a needless doubt would excuse itself. A trial check that each doubt spans a change of leader held on 1,400 fresh seeds, and was not kept. The bounds in true time are unchanged, and the new check against `LATEST` is stricter. |
| The audit's `dates-are-served` allows the same. | It works that out from the clients' record alone. No other check uses the excuse, and the tamper that refuses a sound date remains. No tamper refuses a sound age. |
| With `MAXTS`, a write may land after its call has ended if the whole panel froze with its clocks. The clients now send it. | [Decided](deadlines-without-the-store.md), and `NOTAFTER` is checked as before. The simulator skips the check for a stop of any length in each member's clock, together or not, as the promise is worded. |
| A fast store refuses near deadlines until it is set right. A young store of 0.1.0 gives `TOOOLD` before its first write. A moved store needs `takeover`, and a restored cluster's first backup `--take-over`. | Each is the stated cost of a fix, and the tests assert the refusal. |
| Tests of running beside 0.3.0, and of the importer's guesses, are deleted. | Their code is gone. The hidden records moved to `test_offline_upgrade.py`, and the remaining CSV cases to `csv_parser_test.cc`. One protection went too: D5 no longer guards against the `takeover` program of 0.3.0. |
| CI's fault runs, audits and fuzzers have fixed seeds, and the fuzzers count runs. | Decided. Fresh seeds are now tried only by `make soak`. |

## As strict, though it may not look so

| Change | Why |
| --- | --- |
| The run on MinIO leaves out some tests. | By a reading of their syntax trees, no test in the listed files takes a store from `new_store`. They still run, with their own MinIO, in the other three runs. Nothing keeps the list true. The nested run with the newest redis-py no longer meets MinIO. |
| TSan runs no scenario or simulation. | None of them starts a thread. |
| `DateSettling.IsAwaited...` and `LoneClockInAnySeed` loop over 20 seeds. | The first asserts its answer in each, and its precondition in one. The second is an open bug. |
| Tests of late writes and of the drain stop the node's clock, and no longer retry. | The limits are the same or tighter, and one try must pass. Two tests in `test_tls.py` still retry, as in 0.4.0. |
| About 17 tests have a long lease. | None injects a fault. They no longer notice a needless failover, which was never their subject. |
| The fault run and the audit allow `LATE`, and `OVERLOADED` for a deadline that "may have passed". | Only for writes with deadlines, which neither sent before. Any fault in the last 75 or 90 s excuses the second, so only the simulator really judges it. |
| The simulator's seeds that once failed are still run. | With new random streams they take other courses, so they are now just more seeds. |
| Upgrades are tested against a build of 0.4.0, not a mock. | Stricter. They skip without that build, but not in CI. |
| `proxied_store` and the pool of drives make clusters with no deputies. | That is what they had. Three of their tests now run with two as well, and turn them off before killing every node. The other tests of a stalled or lying store meet the new default only if they ask for it. |
| `Overload` keeps four records in flight, where the default is now 16. | It needs a log of about 700 rows a second. In a trial with 16 records of 3,600 bytes, all ten tests passed. With records of 2,700 bytes the log took 600 rows a second, and two failed; with 2,048 it took 400, and six did. |
| The simulator's new check against `LATEST` was narrowed, after a seed failed it, to commits that write a row. | No read can tell whether it includes any other commit. |
| A test of a rollback runs `takeover --store-has-moved` on the snapshot that it puts back. | The snapshot is a copy, which is now told apart at the same path too. The assertions are the same. |
