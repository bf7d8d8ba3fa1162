# An upgrade ended the old log before records that MinIO's absent drives hid

State: fixed for drives that MinIO reports away

Cost: while a drive is away, no log of 0.2.0 or earlier is upgraded, and no node of this release succeeds a leader of 0.3.0

**Found by** a model-made review of what [latches](../latches.md) leave out.

**How it showed.** Of five drives, two are away during an earlier release's last writes, and two others during the upgrade. A node then leads without those records.

**Cause.** No earlier release made marks, so only a miss showed where its log ends.

**Fix.** The migration, and a campaign that follows an epoch with no latches, ask MinIO for its drives before and after the miss, and wait while one is away.
`takeover --store-is-whole` overrides that for 0.3.0. On an older log it refuses, where it used to report success and do nothing.

**What is left.** By MinIO's source its report can be two seconds old. Read errors hide objects on drives that it calls sound, and a proxy can hide the report.

**Tests.** `test_an_upgrade_waits_for_records_that_are_out_of_sight` and `test_takeover_does_not_claim_to_end_a_log_that_is_not_upgraded`. `test_an_upgraded_store_gets_a_leader` shows the cost, with one drive away and nothing hidden, and is expected to fail.
