# After a transaction got UNKNOWN, the next read took over 6 s

State: fixed

Cost: none

**Found by** the independent check of clients' histories.

**How it showed.** A `GETDEL` waited 3 s for its read, submitted its write to a stopped store, and got `UNKNOWN` at its
deadline. The connection's next `GET` took 6.26 s.

**Cause.** The write stayed in the connection's pipeline for its own 3.5 s, and a read waits for that pipeline to drain,
with no clock running.

**Fix.** A write leaves the pipeline when its client is told `UNKNOWN`, and its preparation ends by then. It may still
commit after the read, as any write that got `UNKNOWN` may. Its deadline at the leader is unchanged, since a shorter one
would refuse late writes that have time to succeed.

**Test.** `PipelinedReads.DoNotWaitForAWriteWhoseClientWasToldUnknown` in `tests/scenarios/reads/read_pipeline_test.cc`, which fails
without the fix.
