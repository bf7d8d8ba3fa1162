# A read-only drive in MinIO stopped every node's service for good

State: fixed

Cost: A node whose key may read but not create now warns every 2 s, and does not exit.

The second independent review of the operator's tools found it. MinIO answers 403 `AccessDenied` while its drive is read-only. The [fix for refused keys](refused-key-is-silent.md) took that for a bad key and ended each node, and the next
start exited with 2, which a service does not try again. Any real refusal of over 11 s ended in the same way.

A store that refuses creates and serves gets is now an outage, through which nodes run. And `serve` exits with 2 for a refusal only if the key has never worked: it could not read the store's id, and its `--cache-dir` has no note from an earlier run.

Tests: `test_a_node_outlasts_a_store_that_is_read_only` and `test_a_service_tries_again_with_a_key_that_has_worked` in `tests/e2e/durability/test_unsafe_stores.py`.
