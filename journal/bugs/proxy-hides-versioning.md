# A proxy that dropped one header hid a bucket's versioning, and acknowledged writes were lost

State: fixed, unless versioning is turned on between two trials behind such a proxy

Cost: one more request in each trial on any S3 server but Amazon's. A key for MinIO needs `s3:GetBucketVersioning`. A bucket whose versioning is on, but leaves out the store's prefix, is refused too.

**Found by** a model-made triage of the known bugs.

**How it showed.** MinIO on three drives had versioning on, behind a proxy that dropped only `x-amz-version-id`. One drive was away during 50 writes, and another during the failover.
All 50 keys were lost, and `verify` passed.

**Cause.** [The first fix](versioned-bucket-gives-old-latches.md) knew of versioning only by that header. It had rejected asking the bucket, as if the two were alternatives.

**Fix.** Each trial asks the bucket. If versioning is on, it writes one object, and refuses the store for good unless the answer names a version. It asks once more before that, in case versioning has just been suspended.
A MinIO that does not answer the question is refused as well. Another server may decline it.

| Rejected, on paper | Why |
| --- | --- |
| Refuse every bucket that says `Enabled`, as a passing fault | A leader ignores such a trial, so behind the proxy it would go on acknowledging writes for ever. |
| The same, as a final refusal | Where the header arrives, a cluster now waits and goes on by itself once versioning is suspended. Its leaders would exit instead. |

**Tests.** `test_versioning_is_refused_behind_a_proxy_that_drops_the_versions` and `test_a_leader_behind_such_a_proxy_stops_at_its_next_trial` in `tests/e2e/durability/test_versioned_bucket.py`,
`test_minio_needs_a_key_that_may_ask_about_versioning`, and `Trial.RefusesVersionsThatAnUnknownServerKeepsButDoesNotName`.
