# MinIO at its defaults, and SeaweedFS, were used though they answer before they sync

State: fixed

Cost: Users of MinIO must set `VARVE_S3_SYNCS=yes`.

The documents listed this, and a node only warned of it. The S3 interface does not show whether a server syncs. So the trial now refuses a server that names itself as either, until the operator says with `VARVE_S3_SYNCS=yes` that it
does. SeaweedFS was tested only as a mock with its name.

Tests: `test_minio_is_refused_until_it_is_said_to_sync` in `tests/e2e/durability/test_unsafe_stores.py`, and `RefusesServersThatAnswerBeforeTheySync` in `tests/store/trial_test.cc`.

A proxy that hid the server's name got past this, which has [its own fix](proxy-hides-minio.md).
