# A row of a failed import landed on a newer value

State: fixed

Cost: a failed import exits up to about 9 s later, and more on a narrow link

**Found by** an independent, model-made test of the clients of release 0.3.0.

**How it showed.** A proxy held two commits. The tool failed on the first and exited. Another client set the keys, and the proxy then delivered the second.

**Cause.** Only the commit that failed waited out its deadline. The others were cancelled with live copies.

**Fix.** The client notes how long the copies of a cancelled commit live, and the import waits for that. A tool that is killed or interrupted still cannot wait.

**Test.** `test_an_import_that_fails_outwaits_the_commits_that_it_drops` in `tests/e2e/writes/test_deadlines.py`.
