# Records that MinIO had shown, but not yet synced, were acknowledged or read

State: fixed

Cost: On MinIO, a create that finds its name taken costs one more create and a delete. On every store, followers learn of a new leader one record later, and a candidate reads its unconfirmed records twice.

A tester of the core found it. MinIO renames an object into place and then syncs, and drops its lock if the client goes in between. The retry got 412, read its own bytes and acknowledged the write, which a power cut then lost.

Each of MinIO's syncs covers the whole disk. So after a 412 from MinIO, Varve makes an empty object under `probes/`, and goes on only once that is answered. Writing the object itself again could spoil a sound one. If there is no room for that object, its own bytes now
count as a full store, so the leader makes room and asks again. At first they counted as success, because a full store must still tell a node that it has lost a race. Comparing the bytes does that.

A follower could also show such a record. Waiting for a sync seemed to cost a create for every record, but a push or a later record already proves that a slot is durable. Only a fence confirmed slots without that proof, since it may be unsynced itself. Now a fence
confirms nothing for other nodes, which wait for its winner's first record. Its writer waits for the store's answer to the create, and sends it again if that was lost. A create under `probes/` for each fence was rejected: on a full store nobody could have passed one.

The same mistake was in the candidate. It could fence the slot after a record that it had read and a power cut had since taken. It now reads its unconfirmed records again, and goes back to one that is gone. A node that never leads does not, and lags until the log's
floor passes that slot.

A sync is known to cover only the drives of one erasure set. In a pool with several sets, `probes/` may fall on other drives than the record. No such pool was tested.

Tests: `tests/e2e/durability/test_unsynced_minio.py`. `OwnBytesOnMinioCountOnlyAfterALaterCreateHasSynced` and `FullServerThatMayBeMinioNeverVouchesForOwnBytesButStillTellsOfOthers` in `tests/store/s3_test.cc`. `FenceOfAnotherNodeWaitsForItsWinnersFirstRecord` and
`CandidateGoesBackToARecordThatAPowerCutHasTaken` in `tests/log/log_test.cc`.
