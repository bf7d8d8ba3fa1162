# A create in one erasure set was taken to have synced another

State: fixed, but open where a proxy or virtual addressing hides both MinIO's quorums and its drives

Cost: a MinIO pool whose sets lie on different servers is refused, which includes any of over 16 servers. With several drives, the key needs `admin:StorageInfo`

A model-made test of power cuts found it, with six servers in two sets. A resent record found its own bytes, and a probe was to show that they had been synced. But a create syncs only the servers of its own set.
Up to 31 writes were acknowledged and lost. A candidate's door vouches for the last records in the same way.

To write the found bytes again would sync the right set, but [can destroy an acknowledged record](../rewriting-found-objects.md).
The trial now asks MinIO for its drives, and refuses such a layout. At first it let any pool pass while a drive was away, or if the key might not ask.
MinIO gives an absent drive's set too, so that is now judged, and a MinIO with several drives fails the trial unless it lists them.

**Test.** `test_erasure_sets_must_share_their_servers`, whose case of a hidden layout is expected to fail, and `tests/e2e/durability/test_minio_layouts.py`.
