# An unfinished first backup by the next release shuts this one out

State: fixed

Cost: after a later release's `restore`, its new format needs an `UPGRADE`

**Found by** a model-made test of the operator's tools.

**How it shows.** Before `UPGRADE`, the newer tool begins a store's first backup, and fails or is killed. The older tool then refuses that store for its format, until it is emptied by hand.

**Cause.** `WriteFirstRoot` gives checkpoint 0 the newest format that the tool reads, and not the cluster's.

**Fix.** Only `init` uses the newest format. `restore` had the same mistake.

**Test.** `test_backup_follows_a_first_one_that_the_next_release_left_unfinished` and `test_this_release_serves_what_the_next_one_restored`.
