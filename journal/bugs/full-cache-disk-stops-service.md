# A full or read-only cache disk at a node's first start stopped its service for good

State: fixed

Cost: none

It was a tester's lead. Every failure to make the cache's directory became exit code 2, which the docs keep for a wrong option and a service does not try again.
Yet the same node would have started on the same disk had the directory been there.

With no room, the node now warns and starts, and makes the directory when it can. Any other failure gives 1, as for a store's directory. A directory that
another node is using still gives 2.

Tests, in `tests/e2e/durability/test_failed_drives.py`: `test_a_node_starts_on_a_full_cache_disk_and_uses_it_later` and `test_a_read_only_cache_disk_is_no_wrong_setting`.
