# A leader whose clock stood still writes no twin, and a late fence can replace its record

State: open

Cost: none yet

A tester found it on MinIO behind a proxy. A leader's machine was frozen with its clocks for 1.2 s while a record was on its way. It thawed, saw no lapse,
acknowledged the write with no twin, and died before any push arrived. The store then let a candidate's fence replace the record. The write was gone, and
`verify` passed. It takes all three: the store's failure, the freeze and the death.

A leader knows that a fence may be on its way only by its own clock, and L8's looks rest on the same test. The candidate finds nothing in the store but its own
fence. So any cure adds a request to every record, wherever the clock might have stood still. Four were tried, the last three only for S3 servers other than Amazon's.

| Attempt | Result |
| --- | --- |
| Take the lease for lapsed at every record | Each commit takes four requests in a row for one. At least 39 scenarios failed, many because a slow or distant store was no longer served. |
| Write a twin after every record | It doubles the log's bytes and each commit's time. `SlowMinio` fails from 0.55 s a request. |
| [Send the twin beside the record](../twin-beside-record.patch) | It cures this at no cost in time, but makes a worse loss. A twin can then be on its way to a slot that a fence has won fairly. If it replaces the fence's twin, the successor's acknowledged writes are cut off, by one failure of the store and with no freeze. |
| [A bid before each fence](../bid-before-fence.patch) | A candidate creates a small object and looks at the slot again. The leader looks for that object after each record, and writes a twin if it is there. That cures the scenario and the tester's case, and no new loss is known. But a commit takes three requests for two, a failover three more, and `SlowMinio` fails from 0.75 s. |

**The bid is the fix left to try.** It was not kept because it is unfinished, and a change to elections that nobody has reviewed. The model and the random simulation do not
have it, nothing collects bids, and a full store has not been tried. Its look could run beside the reading of the store's id, which should remove its cost in time.

It has since been [finished](../bid-before-fence-finished.patch), against commit fba1dee, with the model, the simulation and a full store. It cures the tester's case, and
`SlowMinio` passes. It still lacks an independent review and a large sweep.

Undoing L12 was weighed. Without twins the same loss needs no freeze, so they stay.

Tests, in `tests/scenarios/overwritten_record_test.cc`: `FrozenLeader.OpenBugWritesNoTwinAndLosesItsRecordToALateFence` is expected to fail.
`LateTwin.ThatReplacesAnotherLosesNothingIfTheSlotWasHonoured` is the one that a twin beside its record fails.
