# A node on an image of a live 0.3.0 member's disk took the lead

State: fixed

Cost: with deputies, if all of a 0.3.0 panel was killed and is then upgraded, nobody leads until `takeover --panel-is-dead`

**Found by** a model-made test of [the fix for images](image-of-a-live-disk.md).

**How it shows.** A real leader and deputy of 0.3.0 were paused, and the deputy's disk was copied. A new node on the image led at once. Such a panel goes on acknowledging writes when it wakes.

**Cause.** An entry of 0.3.0 names no boot or device. It was taken for a certain death, so that a killed cluster could be upgraded without an operator.

**Fix.** It shows only a probable death, which ends no panel that cannot lapse. The same trial now has no new leader. A rolling upgrade, or one after SIGTERM, needs no ledger.

The file's date could show that an entry is from this boot, but so is that of an image which was attached since.

**Test.** `LedgerTest.AnEntryFromAnotherBootOrDeviceProvesNoDeath`.
