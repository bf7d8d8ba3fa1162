# A create in one erasure set was taken to have synced another

State: fixed for a key with `admin:StorageInfo`, and open for others

Cost: a MinIO pool whose sets lie on different servers is refused, which includes any of over 16 servers

A model-made test of power cuts found it, with six servers in two sets. A resent record found its own bytes, and a probe was to show that they had been synced. But a create syncs only the servers of its own set.
Up to 31 writes were acknowledged and lost. A candidate's door vouches for the last records in the same way.

To write the found bytes again would sync the right set, but an overwrite that fails part way can leave a record on fewer drives than a candidate relied on. That was not tried.
The trial now asks MinIO for its drives, and refuses such a layout. It cannot tell while a drive is away, or with a key that may not ask.

**Test.** `test_erasure_sets_must_share_their_servers`. Its case of such a key is expected to fail.
