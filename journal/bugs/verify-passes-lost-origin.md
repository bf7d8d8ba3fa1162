# `verify` passes a restored store that has lost `origin`

State: fixed

Cost: none

**Found by** a model-made test of backups.

**How it shows.** A restored cluster's store loses the object `origin` before its first backup. `verify` exits with 0, but the backup store that it came from refuses it.

**Cause.** `LoadOrigin` takes a missing object to mean that there was no restore, though the manifest says that there was one.

**Fix.** `verify` reports a missing `origin` if the manifest notes a restore. Release 0.1.0 wrote neither.

**Test.** `test_verify_reports_that_a_restored_store_has_lost_its_origin` in `tests/e2e/backup/test_damage_beside_the_rows.py`.
