# A leader on a MinIO that took half a second refused every large value

State: fixed

Cost: none

**Found by** a developer, while measuring [blobs on a slow store](blobs-stay-small-on-a-slower-store.md). c7f69b5 took such values.

**How it showed.** With 0.5 or 0.7 s added to each request, one client sent values of 200 KB to the leader. Each got `OVERLOADED` or `NOLEADER`, and small values committed.

**Cause.** [A large value waits](large-value-after-pause.md) until a leader has vouched for its node within the last second. A leader vouches for itself as of the sending of its last confirmed record,
and [a create there is two requests](half-second-minio-serves-nothing.md). So the wait always ran its full 1.4 s, and the upload took the rest of the write's time.

**Fix.** A node that holds the lease does not wait, since it keeps its own tickets open.

**Test.** `SlowLargeValue.CommitsAtEveryNodeOnAMinioThatTakesHalfASecond`
