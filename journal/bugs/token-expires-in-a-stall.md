# A token expired before its write had landed

State: fixed

Cost: tokens are kept longer by the length of each stall

**Found by** a model-made test of the clients of release 0.3.0.

**How it showed.** With deputies, MinIO was paused for 222 s. A write got `UNKNOWN` at the start, and landed at the end. Sent again with its token 2 s later, it applied twice.

**Cause.** A token aged from its write's timestamp, on a clock that ran through the stall.

**Fix.** Time in which the log stood still counts toward no token's life, as for the retention.

**Test.** `TokenInAStall.AgesOnlyOnceItsWriteHasLanded`.
