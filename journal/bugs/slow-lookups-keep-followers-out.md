# Slow lookups of names kept followers from their leader

State: fixed

Cost: while lookups take over 20 ms, a dial may go to a host's previous address once more

A model-made test found it. With lookups of 5 s, followers still refused writes 20 s after a `STEPDOWN`. Each dial began a lookup of its own, and was
given up before that ended. A model-made review added that each had its own thread, and that the node aborted if it could not start one.

`Resolver` now runs one lookup of a name at a time, and keeps its answer. A dial whose lookup is slow takes the last answer. So only the first dial of a name waits
for a whole lookup. A thread that cannot start fails the dial. Longer patience for dials would have slowed every failover.

Test: `SlowLookups` in `tests/net/resolver_test.cc`. The thread that cannot start has no test.
