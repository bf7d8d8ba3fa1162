# On a slow MinIO, a new leader's first lease was half as long as it should be

State: fixed

Cost: on a slow MinIO, a leader that dies just after its first record is waited for twice as long, which is as long as after any other record

The simulator found it, in seed 71002596 with `--failing-minio`. The store took up to 873 ms a request. A successor lost the lead 13 s after it had won it.

A lease is four times the shorter of the last two creates (F12). A new leader has made only its fence, so the candidate's listing stood in for the other.
On MinIO a create is two requests and a listing is one. So the first lease was 2.9 s for 6.6 s, and ran out before the second record had landed. That record then needed
a twin and a listing. In the seed the first batch took three records, each with the same short lease, and the followers complained before it was confirmed.

The first guess was that the round trip of [the bid](frozen-leader-writes-no-twin.md) had tipped it. The trace shows that the look for a bid held up no record.
The bid is a create, so its time now takes the listing's place. Other stores are not affected.

Tests: `SlowMinio.HasASuccessorWhoseFirstLeaseIsFourCreates` in `tests/scenarios/availability/slow_store_test.cc`, and the seed in `Simulation.FailingMinio`.
