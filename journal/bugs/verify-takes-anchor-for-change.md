# `verify` said that a stopped store was changing

State: fixed

Cost: none

**Found by** a model-made test of upgrades.

**How it showed.** A node that was upgrading a store of 0.2.0 on MinIO was killed between the anchor and the root of its first checkpoint. `verify` then always failed with "stop its nodes first".

**Cause.** It began from the newest root, and took any later cut that a search found for a sign of collection. A search also finds anchors.

**Fix.** Only a later root counts.

**Test.** `test_verify_passes_an_upgrade_that_was_killed_after_an_anchor` in `tests/e2e/backup/test_damage_beside_the_rows.py`.
