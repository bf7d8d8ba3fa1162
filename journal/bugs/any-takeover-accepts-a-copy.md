# `upgrade` and a plain `takeover` made a second cluster of a copy

State: fixed, but for a store that 0.3.0 or earlier led last, which names no place

Cost: a store that has moved needs `takeover --store-has-moved` even where a plain `takeover` did before

**Found by** a [model-made review](../review-of-the-loss-fixes.md) of the fix for [stopped copies](stopped-copy-forks.md).

**How it showed.** On real processes, `varve upgrade --through TS` was rehearsed on a copy of a store, with the true timestamp. A node then led on the copy.
The copy's backup job took the backup store with no warning and wrote a stale value there, and the real cluster's next backup was refused.
`takeover --store-is-whole`, and a plain `takeover` with deputies, also let a node lead on a copy while the original ran. Nobody had said that the store had moved.

**Cause.** A node accepts any place after an epoch that names no leader. All of these commands write such an epoch, and none looked at the place.

**Fix.** The tool compares places as a node does, by the same function, and changes nothing on a copy unless it is given `--store-has-moved`.

**Test.** `test_no_tool_accepts_a_copy_unless_told_of_a_move` in `tests/e2e/durability/test_own_store.py`. All three cases fail without the fix.
