# A write took effect after its deadline, and after the read that had settled it

State: fixed

Cost: while a write with `NOTAFTER` is past its deadline and not yet in the store, all fresh reads wait, and then get `LAGGING`, with deputies too

**Found by** three independent, model-made tests of release 0.3.0.

**How it showed.** The store stalled, and the Python client raised `UnknownOutcomeError`. `LATEST` showed the old value on every node. The store came back, and the write appeared.

**Cause.** `NOTAFTER` bounded only the timestamp, which is chosen before the record is written. A look, a vouch or a lease needs no write, so reads went on below that timestamp.

**Fix.** The leader dates no proof, lease or probe's reply after an overdue write. [The decision](../when-a-write-lands.md) has the other options.

**Tests.** `LateLanding` in `tests/scenarios/writes/deadlines_test.cc`, for each kind of proof. The simulator checks that "no write takes effect after its deadline has passed".
