# Release 0.4.0's `backup` drops expiries, and later backups kept the loss

State: partly fixed. Nothing stops the old tool itself.

Cost: none

A [model-made review](../review-of-four-features.md) found it. The old tool never looks at the cluster's format, and a node cannot tell its scans from any other client's. Against format 4 it exits with 0,
and the restored keys live for ever. The new tool then compared only versions, so each later backup in that store lacked those expiries too.

The new tool now compares expiries as well, and refuses such a store. It cannot mend the row, since a version never changes. The steps of an upgrade now have the tools replaced before `UPGRADE 4`.

To stop the old tool, a node would have to guess it from its requests, or withhold a documented field of `INFO` that it happens to need, such as the cluster's id. Both would break applications that follow the manual, so neither was built.

Test: `test_no_backup_builds_on_one_that_lost_an_expiry` in `tests/e2e/writes/test_expiry.py`.
