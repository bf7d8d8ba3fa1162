# A missing manifest was reported as a store that did not answer

State: fixed

Cost: none

Shown by the review of known bugs. A starting node tried for 10 s, in case the manifest had just been collected, and the
deadline then cut the last try short, so a timeout replaced the real error.

A manifest is collected only after a later root is written. So if the newest root is the same before and after its manifest
is found missing, the node now exits at once with `CORRUPT` and both names. Each try also has its own time limit.

Test: `test_missing_manifest_is_named` in `tests/e2e/durability/test_own_store.py`.
