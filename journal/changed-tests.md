# Tests that changed with sealed epochs and the timeline

This is a model-made review, by a model that wrote none of the changes. [Sealed epochs](sealed-epochs.md) and
[the timeline](dates-and-ages.md) replaced mechanisms that many fault tests named. A test of a deleted mechanism had to
become a test of the same fault against the same promise, and no test, checker or promise was to get looser.

The review read each change since 0.2.0 to an existing test, checker or promise, and traced each test name that is gone.
Most loosened scenarios were then put back as they were, and run. The audit's changes were only read. For the models,
only the lists of searches were compared.

## Looser, because the product does less

| Test or promise | Change | Why | Verdict |
| --- | --- | --- | --- |
| The four `OverwrittenFence` tests | They removed a fence, and three of them its twin too. Their successors replace or hide a claim, but none removes it. | The gate is one object, and the store is assumed to keep it. | **A loss.** With the claim removed, a thawed leader acknowledged a conflicting write, and two nodes still disagreed after 2 min. 0.2.0 made the same assumption, but survived this. Since fixed: `LostClaim` has the fault again. |
| `IsServedByTheFirstSuccessor` at 950 ms, `ManyRoots.DoNotKeepANodeFromStartingOnASlowStore` | A read warms the cache first. | A proof and three cold blocks outlast a request's time. | **Hides a regression.** The first `LATEST` read after a restart gets `UNAVAILABLE`. |
| `DistantStore.IsNotOverload`, `NarrowStore.IsNotSuspected...`, `SlowStore.LetsTheNamedSuccessorTakeOver` | Each limit grew by one request. | A commit is a create and then a look. | The design's price. The first takes 1.26 s, against 1 s. The others meet their old limits on their own seed, but fail on 12 and 11 of 12 more. |
| `ColdStart.NodesShare...`, `FailedReads.AreRepeated...`, `LogTest.PollThatWasGivenUp...` | Looks are not counted. | Absence now takes a request of its own. | The limits on gets stand, but the store gets more requests. The cold start makes 2,176 gets and 1,028 looks, where 2,400 bounded all. |
| `DateAtTheEndOfTheLog.IsServedWithNoLeader`, the audit's `past-reads-go-on`, the guarantees | A date in the log's last 2 s needs a leader. | Serving it could show a later write. | A narrower promise, and a needed one. |
| The audit's `exact-timestamp` and two of its tampers, `DateDuringAFreeze` | A date may read up to 1 s before its own timestamp. | It reads the newest timestamp that is certainly no later. | A narrower promise. A date missed a write from 30 ms before it. In return, the audit allows a date to be 10 ms too new, down from 1 s. |
| `test_a_time_may_be_an_instant_or_an_age` | It reads 1 s after the write, not at its own instant. | The same | The same narrower promise, on a healthy cluster. Only a scenario still checks that a date reads at its own timestamp. |
| `Ages.GainNothingFromAColdStartOfAClockThatWasALittleBehind` | The store now has exact dates. | Other stores bound the downtime less well. | Lost precision. On the old store the age is over 1 s too old, where the test allows 0.1 s. The promise is 5 s. |
| The simulator's "an age counts from after the connection's past" | It allows what the clock is seen to have gained in the age, and 0.1 s. With no step in the age, it allows at most 0.5% of it. | Time that the clock gained is no part of an age. | Looser than in 0.2.0, [which asked for ages that are too young](dates-and-ages.md#an-age-and-the-connections-past). At first it was skipped across steps. The 5 s bounds stay, and a check in true time is new. |
| The guarantees' assumptions | They add a truthful `HEAD`, and no two power cuts of MinIO in one election. | The gate and the seal rest on them. | Narrower promises. The model shows the second limit. |

## Looser, but harmless

| Test or promise | Change | Verdict |
| --- | --- | --- |
| `StoreClockAndDates.OpenBugMisreadsThem...` | It expects the answer that it used to call a bug. | No fix can exist, and the guarantees now assume that some clock is right. |
| `SlowCandidate` | The candidate may lead. | Its late claim now deposes the leader. It must still keep every write. |
| `UnconfirmedWrite.OnceShownIsMissedByNoLatestRead` | The reader gets the store back before it answers. | Its leader is now deposed. The test adds that nothing is answered before then. |
| `Lease.IsNotRenewedByARetry` | Looks at the gate are held. | A look would prove the read without any lease. |
| `StoreFilledByOthers.GetsARoot...` | It waits a minute, and no longer for the root to be sent. | A root now follows a confirmed start. The same root is expected. |
| The simulator's excuses | A garbled start may give `CORRUPT`, a hidden object counts as a failed get, and `epochs/` is not garbage. | The first and last were so for fences. The other belongs to a new fault. |
| The simulator's `clock.undated` | It puts time in doubt. | It replaces other such branches, and needs a fault of a clock. |
| The simulator's check for two leases | It counts only nodes that take a lease. | The others prove each read from the store. |
| The fuzzers' wait for a leader | 1.2 s, from 0.2 s | It is set-up, and no promise. |
| `test_verify.py`, `test_own_store.py` | They count other numbers of roots. | A new leader writes its first root twice. |
| `test_cache_directory.py`, `test_own_store.py` | Another cluster's note stops the node. | It is meant to. The foreign cache is still used once the note is deleted. |
| `test_unsafe_stores.py` | It accepts a third message. | The trial has a third check, and the node must still exit. |
| `test_unsynced_minio.py` | It waits for one campaign, not five. | It now fails each of three steps, and still watches for three leases. |
| `test_import_resends.py`, `ClientTest.DeadlineOfAnyRequest...` | A late copy may be sent, if it cannot commit. | Stricter in effect, since a deadline also binds a proxy. |
| `test_import_export.py` | Three inputs that used to load now stop and ask. | Guessing lost rows. The new cases are tested. |
| `test_late_writes.py` | The limits of 0.5 s and 0.1 s moved to unit tests, and the long pipeline's close is sent with its last bytes. | The unit tests are exact, and a new test closes later. |
| `docs/commands.md` | It no longer says that a write which leaves within 0.1 s of a close is served. | It still is, and is tested. |
| Tests of bids, twins, floors and stretched leases | They are gone. | Their faults are in `LateRecord`, `RivalClaims`, `LookAfterARecord`, `Rollback` and `StalledCreates`. |

## Looser without need, and restored

| Test | What was lost |
| --- | --- |
| `LateRecord` | The comparison with the oracle after restarts, the failing roots in a full store, and a deposed leader that cannot read its successor's election |
| `SlowCandidate` | A leader that is still alive when the candidate wakes |
| `UnsyncedObject` | An election after a crash, which had become a handover |
| `DeposedLeader.AcknowledgesNothing...` | The write from before the thaw |
| `IsServedByTheFirstSuccessor` | Cold caches below 950 ms |
| `FailedReads.AreRepeated...` | Any limit on looks |
| `test_a_half_close_behind_a_slow_commit_is_not_giving_up` | The whole test |
| `PeerHandshake.AnotherProtocolIsRefused...` | The whole test. It now uses a real socket. |
| `StoreClockAndDates.AreRefusedWhileEveryNodeIsWrong` | One exact answer, which had become either of two |
| `DateDuringAFreeze` | A write just before the freeze |
| `StoreWhoseServersDisagree` | A date that changes with every second write |
| The ages across a cold start | Writes 2 s apart, which had become 3 s |
| Every scenario | A fixed seed. A variable for debugging could shift it. |

## Changed with the budget

[The budget](one-budget.md) moved the random draws of every scenario, and three that passed by luck then failed. None of their causes was cured.

| Test | Change | What it hid, or lost |
| --- | --- | --- |
| `AreNotCountedByAFollowerBeforeAllOfTheFirstBatchIsIn` | **Weaker.** The store's delay ends before the last read, which is the only one that must succeed. | With records of 16 bytes and the delay, that read gets `LAGGING` in 5 seeds of 30, on the code before the budget too. No read is now required to succeed during the fault. |
| `NarrowStore.OpenBugMovesTheLeadAt8Megabits` | **Weaker.** It expected a refused read too, and now says nothing of reads. | In two seeds of six no read failed, while the lead changed 1,100 times in 400 rounds and under a tenth of the writes committed. That is worse than the test shows, and open. |
| `ALookProvesNothingForAReadThatCameAfterItWasSent` | It holds only the first look's reply. Both assertions stand. | A later look found the gate closed, and its reply seems to have raced with the first. |
| The simulator's least rate for background work | Drawn from 1 MiB to 1 GiB a second, where it was 1 byte to 1 MiB | The old value had no effect, since the simulated store ignores `PaceBulk`. Now jobs rest by it, and a rest is not cut short when the rate rises, so 1 byte a second would stop a job for days. Starved jobs still come only from the store's faults. To draw the old range, end a rest when the rate changes. |

## Changed with the speed work

A model that wrote none of these changes read them, up to 9e7da500. It found the two above weaker, and these too:

| Test | Finding |
| --- | --- |
| `test_a_write_sent_to_a_node_that_was_paused_while_starting_is_not_applied` | A starting node now refuses the connection, so the test usually sends nothing. |
| The simulator's lasting partitions | In seeds with deputies and other followers, one of the leader and its deputies is spared. Otherwise the mode allows no takeover. |
| The audit on MinIO | Its limits are the same, but `MINIO_IDLE_TIMEOUT=1s` makes its store kinder. |

It found the two rewrites of [tests that depended on luck](ci.md#tests-that-depended-on-luck), and the other changes, as strict as before.
`test_a_waiting_node_takes_no_write_that_it_could_apply_later` changed after that reading. It expected a reset, and now expects the connection to be refused.
The set-up of `tests/e2e/space/test_full_store.py` took four refusals in a row for a full store. Under ASan a burst caused those, and room then came back. It now also goes on trying for 10 s. Its assertions are the same.
A second model found both replacements sound. But the burst is inferred, since the nodes' logs were lost, and the new set-up would also hide longer or more frequent spells of `FULL`. Nothing bounds those.
