# `init`, `restore` and `backup` replaced a store that absent drives hid

State: fixed, but open where a proxy hides every sign that the server is MinIO

Cost: no store is made in MinIO while one of its drives is away. Behind a proxy that drops MinIO's headers, even a lone drive needs `admin:StorageInfo`.

A model-made test of backups found it. A store was made while two of five drives were away. With two others away it looked empty, `init --if-needed` replaced its id, and 50 of 50 keys were lost.

Nothing that is present can vouch for emptiness, and MinIO's health checks pass while it has a quorum. So the trial of a store that looks empty asks MinIO for its drives, and fails if one is away.
It fails too if MinIO has several drives and the key may not ask. To put the id in every name would keep the old objects, but new nodes would still serve an empty cluster meanwhile.

**No list was taken for a clean one,** as [a review](../review-of-later-proofs.md) found. The trial and `ReportDrivesOf` each judged a missing list in their own way, and the second turned any lasting refusal into no drives away.
Both now use `ReportUnlisted`, which fails if the server has shown that it is MinIO: by its name, by a quorum, or by passing MinIO's health check while it forbids or fails the list.
A write quorum of 1 is evidence enough, since in MinIO's source only a lone drive has it. The trial refuses too, so that a rolling upgrade stops at its first node, and not at its last failover.

To demand the list of every server but Amazon's would shut out all that are not MinIO. Those give the same answers as a proxy that hides every sign.
The first fix did shut some out, as a model-made test of it found: it took no answer at all for a sign of MinIO, as when only the bucket's own host name resolves. `Drives.AnotherKindOfServerNeedsNoList` now covers that.
If such a server answers 503 under `/minio/`, a new node waits on an empty store, and logs that it holds no cluster, where it used to exit.

**Tests.** `test_no_store_is_made_while_drives_are_away`, `test_no_store_is_made_over_a_hidden_one_by_a_key_that_cannot_ask` and `Drives.NoListIsNotACleanOne`.
`test_no_store_is_made_over_a_hidden_one_with_no_sign_of_minio` is expected to fail.
