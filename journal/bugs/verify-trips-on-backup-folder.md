# `verify` failed on a sound store that had a folder named `backup`

State: fixed

Cost: none

**Found by** a model-made test of the tools, after `varve backup --to STORE/backup`.

**Cause.** That is also the name of a backup store's id. Reading a folder is an error, and only "not found" made `verify` look for a cluster.

**Fix.** If that name cannot be read and the store has a cluster's identity, it is no backup store.

**Test.** `test_a_folder_named_backup_is_no_backup_stores_id`.
