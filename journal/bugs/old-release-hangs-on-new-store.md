# An older build hung on a newer store, or went on to harm it

State: fixed

Cost: format: version 2 in `cluster`, records and roots, so there is no way back but a backup

Known from the last upgrade tests: both builds called themselves 0.1.0 and format 1. Once old roots had been deleted, the
first release found root 1, missed its manifest, and blamed the store. The independent test of operations then found a loss: an
old follower that was paused during the upgrade went on reading the log, later led, wrote roots under the freed numbers, and
swept away what the highest root named.

This release is 0.2.0, and writes version 2 in the envelopes that an older build must read before it can act. A running one
stops at the first fence, and a starting one at the newest root, which a new leader writes within moments. Nothing is
rewritten, so the migration cannot be left half done.

`cluster` would be the plain place for the mark, and has it in new stores. In an old one it cannot be replaced in one step, and
a crash in between would lose the cluster's id. The first release ends its search for roots at the first gap, so there root 2
is kept, marked, when the others go.

Tests: `tests/e2e/backup/test_release_data.py`, which now also opens a store and backups that c7f69b5 wrote, and
`LeaveAMarkWhereTheFirstReleaseEndsItsSearch`. They check the marks, since CI has no older build.
