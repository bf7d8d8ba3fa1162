# MinIO behind a proxy that hides its name was taken for a safe store

State: fixed

Cost: Every S3 server but Amazon's needs `VARVE_S3_SYNCS=yes`, and gets MinIO's extra create after a 412.

The known issues listed it. Varve refused the servers that it knew to answer before they sync, and knew them by their `Server` header. A proxy that replaces the header let MinIO through, and also switched off the
wait for its sync and the check of its quorums.

A list of bad servers cannot be complete, so the list is now of good ones, and holds only Amazon's. Any server with an unknown name, or none, needs the operator's word, and is treated as if it were MinIO.

Tests: `RefusesServersThatItDoesNotKnow` in `tests/store/trial_test.cc`, and `test_minio_behind_a_proxy_is_refused_until_it_is_said_to_sync` in `tests/e2e/durability/test_unsynced_minio.py`.
