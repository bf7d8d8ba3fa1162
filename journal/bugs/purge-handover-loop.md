# A long purge was taken for a stuck leader, for ever

State: fixed

Cost: none

Found by the independent review of reads. A purge that drops nearly all that it reads stores nothing until it ends, and uploads
were the only sign of life. After 20 s the leader handed over, and its successor began the same purge again.

A job's reads now count too. Those of a retry do not, or a leader that can read but not upload would never hand over.
Flushes still wait for such a step once there are over 16 runs.

Test: `LongPurge` in `tests/scenarios/space/stuck_collection_test.cc`.
