# An upload that does not fit in MinIO was taken for an outage

State: fixed

Cost: each repeat of such a failure asks MinIO for its drives, and waits up to 0.5 s. A failing drive that is also nearly full is reported as `FULL`.

Found by a model-made test of the operator's tools. Three nodes filled a MinIO with three drives of 100 MiB. Writes got `NOLEADER` or `UNAVAILABLE`,
and the leader changed in four of six fillings. `backup` never took its steps for a full store.

**Cause.** The MinIO of January 2025 gave a 507 only once about 1% of its space was left, by a figure that is up to 2 s old. With 1.5 MB free on each drive, uploads of 3 to 6 MB
got 400 `IncompleteBody` or 503 `SlowDownWrite`, and left as much free as before. So the leader sent one record 16 times and never gave up its reserve.

**Fix.** Those answers alone cannot mean a full store: [that was a bug too](minio-io-error-taken-for-full.md). When an upload gets one for the second time, the node reads MinIO's list of drives.
The store is full if no more are away than the parity, and a working one is over half full with under 1 GiB free. The upload's size is not compared with the room, since the figure
is old and other uploads share that room. The simulator needs no new fault, as its store already gives `kFull`.

All of three fillings then kept their leader, and `FULL` was the only error. Two took writes again within a minute of the deletes' start. In the third, MinIO still had 87 MiB
of each drive in its trash when the trial ended. It empties that every 5 minutes, which is a known limit of small disks.

**Test.** `tests/e2e/space/test_full_minio.py`.
