# On a MinIO 0.95 s away, a write to an idle cluster got UNKNOWN

State: fixed before its release

Cost: none

**Found by** `SlowMinio.IsServedByTheFirstSuccessor`, once a commit there took three requests.

**Cause.** Heartbeats took all four places in flight within a second, and a write then waited 0.9 s for one. With its own 2.85 s, that was past its 3.5 s.

**Fix.** Heartbeats are spread over a create's time, as other records were.

**Test.** That scenario, unchanged.
