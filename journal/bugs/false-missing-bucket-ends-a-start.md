# A starting node exited when MinIO wrongly said that its bucket was missing

State: fixed

Cost: on MinIO, a new node takes 3 s to refuse a mistyped bucket, or 5.3 s with several drives, and waits while one is away. A node that has served waits for it without limit, and logs why

**Found by** model-made tests of MinIO's drives, whose nodes sometimes exited as they started.

**How it showed.** For about a second after drives go away or are replaced, MinIO answers `NoSuchBucket`. A node that started then exited with 1, or with 2 if it had never served, and a service does not restart that one.

**Cause.** A node waited for an object that MinIO said was missing (O6), but took a missing bucket for a refusal of its settings, like a wrong region.

**Fix.** The two are now told apart. A node waits for a missing bucket if it has served before, or has read the cluster's id in this start. Any other asks again for 3 s before it blames the setting.
A trial during which the bucket or the id went missing is repeated, where it used to end the node with 1.

**What lost,** on paper. To retry inside the S3 client would cover the tools too, but would change how long every write of a running node may take. To have a new node wait for ever would hide a mistyped name.

**The first fix fell short.** A node with no note in its cache directory still exited if the false answer lasted over 3 s, and at once if the store only looked empty. `HiddenStoreGuard` now lets it do so only after a fresh
and clean report of the drives, and no sooner than 20 s after a bad one.

**What is left.** With no sign of an absent drive, a false answer of over 3 s is just what a mistyped name gets. The tools [judge it likewise](tools-blame-the-store-as-drives-change.md).

**Tests,** in `tests/e2e/durability/test_failed_drives.py`, where a proxy gives MinIO's answer: `test_a_bucket_that_goes_during_a_start_is_waited_for`, `test_a_new_node_asks_again_before_it_blames_its_bucket`,
`test_a_new_node_waits_for_a_store_that_absent_drives_may_hide` and `test_a_drive_that_goes_during_the_trial_does_not_condemn_the_store`.
