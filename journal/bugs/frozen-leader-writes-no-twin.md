# A leader whose clock stood still writes no twin, and a late fence can replace its record

State: open

Cost: none yet

A tester found it on MinIO behind a proxy. A leader's machine was frozen with its clocks for 1.2 s while a record was on its way. It thawed, saw no lapse,
acknowledged the write with no twin, and died before any push arrived. The store then let a candidate's fence replace the record. The write was gone, and
`verify` passed. It takes all three: the store's failure, the freeze and the death.

A leader knows that a fence may be on its way only by its own clock, and L8's looks rest on the same test. The candidate finds nothing in the store but its own
fence. So the only cure is to write the twin, and look for a successor, whenever the clock might have stood still, and on most machines that is for every record.

That was tried, by taking the lease for lapsed at every record. Each commit then takes four requests in a row for one. At least 39 scenarios failed, many of
them because a slow or distant store was no longer served. Not tried: sending each record's twin beside it, and not after it, which
[the first twin deciding](late-twin-blocks-the-log-for-good.md) now allows. That would double the log's writes.

Undoing L12 was weighed. Without twins the same loss needs no freeze, so they stay.

Test: `FrozenLeader.OpenBugWritesNoTwinAndLosesItsRecordToALateFence` in `tests/scenarios/overwritten_record_test.cc`.
