# A follower acknowledged a write whose record a late fence then replaced

State: fixed

Cost: that of [the rule that cures it](late-twin-blocks-the-log-for-good.md), whose limits apply

A tester found it on MinIO behind a proxy, first as an `INCR` value that was acknowledged twice. A forwarded write's record landed late, and its leader's twin did not.
The follower fenced the next slot, applied the record and acknowledged the write. Meanwhile another candidate's fence had replaced the record, and that node led.
The write was gone, and `verify` passed.

A write is answered by whichever node applies its record, but only the leader wrote a twin. Now a candidate gives each unconfirmed record its twin before it
fences (L12), and a node that never leads does so before it confirms one (L11).

Holding the answers until L10's check had passed was the other choice. It would not have helped a node that never leads, which makes no such check.

Tests: `IsNotLostIfItsAdoptersFenceLandsAfterTheOther` and `ThatANodeWhichNeverLeadsHasShownIsNotLost` in `tests/scenarios/durability/overwritten_record_test.cc`.

[Sealed epochs](../sealed-epochs.md) have since replaced this fix. The same faults are tested in `late_record_test.cc` and `rival_writers_test.cc`, in `tests/scenarios/durability`.
