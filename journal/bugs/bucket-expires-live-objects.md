# A bucket's expiry rule went unnoticed

State: fixed, as far as a client of the bucket can. It cannot keep a new rule from deleting objects that are already old enough

Cost: two short listings and two `HEAD`s in each trial, which a leader runs every 30 s.

**Found by** a model-made review, on a mock.

**Cause.** A lifecycle rule deletes by age, and a table or a blob can be in use for years. S3 says so in `x-amz-expiration` on each create and read, and
Varve ignored that.

**Fix.** The trial fails if any answer in the last minute had that header. So no store is made or served under such a rule, and a leader exits once one is added.

| Option | Verdict |
| --- | --- |
| Read the bucket's rules | It needs a permission that the documented policy lacks, and code to match filters as the server does. |
| Look only at the trial's own creates | It misses a rule for `tables/` alone, or for large objects. |
| Look at every answer | An idle node with full caches asks for no table. |
| **Every answer, and a `HEAD` of the largest of the first 100 tables, and of blobs** | It can miss a rule for a size that no such object has, until the node next creates or reads one. |

A sighting is forgotten after a minute. Otherwise a follower that had once seen a rule would exit on taking the lead, long after the rule was removed.

**Tests.** `tests/e2e/durability/test_expiry_rules.py`, with real rules on MinIO, and `Trial.RefusesABucketThatWouldExpireWhatItCreates`.
