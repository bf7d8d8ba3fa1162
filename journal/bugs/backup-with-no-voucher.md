# One 503 left a backup that succeeded with no voucher

State: fixed

Cost: one more manifest and root for each voucher that fails

**Found by** a model-made test of the tools. A proxy refused the create of the [voucher](hidden-root-restores-an-older-backup.md) once, and `backup` exited with 0 and no warning. Once a drive was away, `backup` and `restore --at LATEST` both failed.

**Cause.** A voucher is sent only once, lest a copy land after it has been erased, and its outcome was ignored.

**Fix.** The backup commits again under the next checkpoint's id, whose voucher has another name, as it does after meeting a rival. After four failures it warns. A voucher also draws on the reserve of a full store.

**Test.** `tests/e2e/backup/test_lost_voucher.py`.
