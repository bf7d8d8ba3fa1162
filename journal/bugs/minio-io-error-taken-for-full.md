# A failing drive under MinIO was reported as a full store

State: fixed

Cost: An upload during which MinIO's disk fills is sent again before it gets `FULL`.

The independent review of disks and their faults found it.
MinIO answers `IncompleteBody` to any write that fails part way, and that counted as full, with advice to delete keys. It is now retried. The store is full only on a 507, a quota error or the system's own words.
That missed [uploads that do not fit](full-minio-taken-for-an-outage.md), so MinIO's list of drives now decides.

Test: `MinioIsFullOnlyIfItSaysSo` in `tests/store/s3_test.cc`.
