# `init`, `restore` and `backup` replaced a store that absent drives hid

State: fixed, but open where a proxy or virtual addressing hides both MinIO's quorums and its drives

Cost: no store is made in MinIO while one of its drives is away

A model-made test of backups found it. A store was made while two of five drives were away. With two others away it looked empty, `init --if-needed` replaced its id, and 50 of 50 keys were lost.

Nothing that is present can vouch for emptiness, and MinIO's health checks pass while it has a quorum. So the trial of a store that looks empty asks MinIO for its drives, and fails if one is away.
It fails too if MinIO has several drives and the key may not ask. To put the id in every name would keep the old objects, but new nodes would still serve an empty cluster meanwhile.

**Test.** `test_no_store_is_made_while_drives_are_away`, and `test_no_store_is_made_over_a_hidden_one_by_a_key_that_cannot_ask`, which is expected to fail.
