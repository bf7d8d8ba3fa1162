# One stuck request to the store holds up a failover

State: partly fixed

Cost: A slow listing is sent a second time, within the same 5% as other requests.

The list of known bugs had it, and a tester of the core showed a longer form. It has two causes.

Gets and creates that stall are overtaken by a second copy, but listings were not, so one stalled listing took 10 s to time out. They now are. Test: `StalledListingIsOvertakenByASecondCopy` in `tests/store/s3_test.cc`.

The other is open. MinIO locks a name for the whole of a create. If the leader stops half way through one, every get and create of its next slot waits: 15 to 30 s, or 2 s with `MINIO_IDLE_TIMEOUT=2s`. If a server of a pool dies with that lock, the tester
saw 101 to 107 s. A node whose get has waited 3 s, while the store answers others, now logs the cause and the setting.

A way around the lock was worked out, and tried against a real MinIO by hand, with an upload that stopped half way. Gets, heads and creates of
that name waited. A listing answered at once and left the name out, and the name of its [twin](minio-read-error-overwrites-fence.md) could be
created. So a candidate could put its fence in the twin's place, which a leader whose lease has lapsed must win before it acknowledges.
That was not built, since it would risk acknowledged writes to save a wait that a setting cures:

- The upload, resumed after 8 s, succeeded. A leader whose machine was frozen with its clock, a likely cause of half an upload, does not know
  that its lease has lapsed. It would write no twin, and acknowledge a record that its successor had passed over. Today durability needs no
  clock. To keep that, every record would need one more get, and every candidate two more steps.
- The only evidence that the record had not landed in time would be a listing, from a store that is in trouble. Everywhere else the log
  takes only `NoSuchKey` for proof.
- A dead server's lock may lie on a record that has landed and been acknowledged. Nobody can read it then, and no fence helps.

With [sealed epochs](../sealed-epochs.md) the question came up again. These are the waits of a `HEAD` behind an upload that stopped after 5 of its 20 KB, three times each.

| The upload | `MINIO_IDLE_TIMEOUT=2s` | `1s` |
| --- | --- | --- |
| With `If-None-Match` | 2.28 to 2.29 s | 1.25 to 1.29 s |
| Without | None | None |

So only a conditional create holds the lock while its body arrives, and a record, which has one writer, needs no condition. But then every late or hedged copy would
replace an acknowledged record, and nothing shows that MinIO keeps the old one when a replacement fails on some of its drives. That would risk a loss to save a wait. The advice
is now 1 s, since 2 s misses the promise of a failover in a little over one lease.

Records of under 64 KiB leave in one piece with their headers, so a pause cannot split those.

[Marks](../latches.md) gave the evidence that was lacking. A node whose read of the next record has waited 0.25 s now reads its mark, and goes on if that is down. It asks for the record again only after 3 s,
since each such request holds a connection. What is left is a lock on the mark or the gate itself, or on an acknowledged record, which a server of a pool holds as it dies.

Tests: `HalfWrittenRecord`, and `test_a_locked_slot_does_not_hold_up_a_failover` in `tests/e2e/durability/test_failed_drives.py`. `HalfWrittenRecord.OpenBugHoldsUpAFailoverIfItsMarkIsLocked` is expected to fail.
