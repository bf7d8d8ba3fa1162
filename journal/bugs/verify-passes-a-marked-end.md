# `verify` passed a log whose last records were lost or hidden

State: fixed

Cost: one more get

**Found by** a model-made test with MinIO's drives away in turn.

**How it showed.** `verify` found no damage in a store that did not give its last acknowledged records.

**Cause.** It took the first missing slot for the end of the log, and did not read that slot's mark.

**Fix.** It fails, and names the record, if the mark is raised and the record is still missing after that. A mark that cannot be read shows nothing.

**Test.** `test_verify_reports_an_end_of_the_log_that_is_out_of_sight`.
