# One stuck request to the store holds up a failover

State: partly fixed

Cost: A slow listing is sent a second time, within the same 5% as other requests.

The list of known bugs had it, and a tester of the core showed a longer form. It has two causes.

Gets and creates that stall are overtaken by a second copy, but listings were not, so one stalled listing took 10 s to time out. They now are. Test: `StalledListingIsOvertakenByASecondCopy` in `tests/store/s3_test.cc`.

The other is open. MinIO locks a name for the whole of a create. If the leader stops half way through one, every get and create of its next slot waits: 15 to 30 s, or 2 s with `MINIO_IDLE_TIMEOUT=2s`. If a server of a pool dies with that lock, the tester
saw 101 to 107 s. The record may yet appear, so a successor must read or fence that very name. Going around it needs a fence under another name, which the old leader would have to check before every acknowledgement. That change to the log's protocol was not built: the successor could not read the locked record either, so it could not know whether that holds an acknowledged write, and going on without it could lose one.

Test: `test_a_locked_slot_does_not_hold_up_a_failover` in `tests/e2e/test_unsafe_stores.py` is expected to fail.
