# Writes got FULL for 8 s after the store had room again

State: fixed

Cost: none

CI's fault run on MinIO showed it, with seed 26094, on a busy machine. The run allows 4 s.

A leader takes writes again only once it has rebuilt its reserve, and it made that one object at a time: about 25 pieces, and up to 256 crumbs.
That run's logs do not say which took the time. In a traced run the pieces took up to 1.5 s, and in the simulator the crumbs alone break the limit, at 25 ms a request.

Once one has fitted, it now makes up to 32 crumbs or four pieces at a time. If four pieces do not fit, it goes on singly, so that it measures a tight store as finely as before.

Test: `StoreThatAnotherProgramFilled` in `tests/scenarios/space/full_store_test.cc`.
