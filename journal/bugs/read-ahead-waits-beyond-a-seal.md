# A follower waited for a locked record that lay beyond the seal

State: fixed

Cost: none

**Found by** the audit on MinIO with `durability deputies`, in one run of five.

**How it showed.** The leader lost the store with several records half uploaded, and MinIO locked their names. A successor led within 2 s, but three followers took 2.3 s more to follow it, and refused 11 reads.

**Cause.** One poll asks for several records. A follower gives up on the first if its mark is down, and then finds the next epoch's start. But the poll went on to await its other reads, which only MinIO's timeout ended.
It takes a node that first looks once the start is there. With a durable panel that is common, since the old leader's pushes go on until it is dismissed. The records' locks were inferred from the logs, and then shown in a scenario.

**Fix.** A poll ends when the log enters another epoch.

**Test.** `HalfWrittenRecord.SeveralHoldUpNoNodeThatReadsAheadAfterTheFailover`.
