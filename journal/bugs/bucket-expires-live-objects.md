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

**Later,** a rule for objects over 1 MB was shown to pass `init` on a real MinIO, and no header names a rule that archives. So the first option was added after all, before the others, at one more request a trial.
A key without the permission is left with the headers. Sizes are not matched, since Varve's objects have every size.

**What no client can prevent.** A rule may fall due at the moment it is set, and while no node runs. Nothing that a node does can come between the two. Rewriting all objects to keep them young fails against
a rule with a date, or with fewer days than the rewriting takes. On MinIO, a rule with a past date took a live table from a stopped cluster at once. That is
`test_a_new_rule_that_is_already_due_loses_no_table`, which is expected to fail. Only a backup in another bucket, or a policy that denies `s3:PutLifecycleConfiguration`, guards against it.

**Tests.** `Lifecycle.OnlyARuleThatCanReachTheStoresObjectsCounts`, `Trial.RefusesABucketThatWouldArchiveItsObjects`, `tests/e2e/durability/test_expiry_rules.py`, with real rules on MinIO, and `Trial.RefusesABucketThatWouldExpireWhatItCreates`.
