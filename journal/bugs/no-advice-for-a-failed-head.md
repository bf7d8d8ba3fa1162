# A node that waited for a record on too few drives did not always say so

State: fixed

Cost: none

**Found by** CI. The test then failed 2 times in 16 on a loaded machine.

**How it showed.** A restarted node logged only `the store failed`, with a bare 503.

**Cause.** If its cache directory named the record, the node first asked for it by `HEAD`. That answer has no body, and so lacked the code that the advice went by.

**Fix.** A 503 with no code gets the advice too.

**Tests.** `S3.LookThatFailsWithNoCodeGetsTheAdviceOnDrives`. `test_an_acknowledged_record_on_too_few_drives_is_explained_and_awaited` meets this case only by chance.
