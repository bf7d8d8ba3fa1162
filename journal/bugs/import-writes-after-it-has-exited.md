# A row of a failed import landed on a newer value

State: fixed

Cost: an import that fails, or is stopped with a commit unanswered, exits up to about 9 s later, and more on a narrow link

**Found by** an independent, model-made test of the clients of release 0.3.0.

**How it showed.** A proxy held two commits. The tool failed on the first and exited. Another client set the keys, and the proxy then delivered the second.

**Cause.** Only the commit that failed waited out its deadline. The others were cancelled with live copies.

**Fix.** The client notes how long the copies of a cancelled commit live, and the import waits for that.

**After a signal.** A later model-made test showed the same after Ctrl-C. SIGINT, SIGTERM and SIGHUP now stop the reading. Commits have a second to get their verdicts, the rest are outwaited, and the process then dies of that signal.
One that gets a second Ctrl-C, or SIGKILL, cannot wait.

A third such test ran it under `timeout`, which passes one Ctrl-C on again, so that it counted as two. The import now says after 1.5 s why it waits, and only a Ctrl-C after that ends the wait.

**Tests.** `test_an_import_that_fails_outwaits_the_commits_that_it_drops`, `test_signals_that_come_together_do_not_end_that_wait` and `test_an_import_that_is_stopped_outwaits_its_commits` in `tests/e2e/writes/test_deadlines.py`.
