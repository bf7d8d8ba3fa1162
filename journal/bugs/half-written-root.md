# With a drive of MinIO down, a half-written root left no leader

State: fixed for roots. A half-written claim or start should do the same, and has not been tried.

Cost: on MinIO, a failed look for a root is followed by three more requests

**Found by** a model-made test of [the fix for records](half-written-record-on-degraded-minio.md), on four drives with one down: 5 of 313 kills. 0.3.0 has it too.

**Cause.** Every search for the newest root failed at that name, and each start and election needs one.

**Fix.** A root that fails twice counts as missing, if the store gives an anchor that is as late as any root that the node knows. Anchors already make a miss harmless.

**Test.** `HiddenRoots.ThatWereHalfWrittenHoldUpNoFailoverAndNoStart`.
