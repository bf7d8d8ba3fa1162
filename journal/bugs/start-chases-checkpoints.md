# A node on a slow store chased checkpoints for ever, and never started

State: open, where one request to the store outlasts the checkpoint interval. The node then exits, and says what to change.

Cost: two listings for each checkpoint that a node misses.

**Found by** a tester of the fix for [starts on a slow store](slow-store-no-node-starts.md).

**How it showed.** With a checkpoint every second, a node 500 ms from the store neither served nor exited in 90 s, and logged nothing.

**Cause.** The leader keeps no checkpoint for a node that has yet to join. A search for the newest root is a chain of gets, so the manifest that it led to
was always collected already. Each answer renewed the 10 s that had been the loop's only end. A reader's rescue (V6) searched in the same way.

**Fix.** After a miss, the node lists roots and manifests side by side, and then reads the last of each side by side. It uses the manifest if the root names it.
So a manifest need outlive only one request. The same node now serves after 19 s. After 30 misses in a row, it exits with `UNAVAILABLE` and says to raise
`checkpoint-interval`.

**What is left.** A manifest's name holds a nonce, so it must be learnt one request before the manifest is read. No reader can do better, and the leader would have
to keep checkpoints for nodes that it does not know. That was not tried: it would hold back all collection for a setting that is 100 times below the default.

**Tests.** `FrequentCheckpoints.DoNotKeepADistantNodeFromStarting`, and the expected failure `OpenBugKeepANodeFromStartingIfOneRequestOutlastsThem` beside it.

**Tried, and not yet kept.** With [a patch](../patches/collection-rests.patch), collection rests for 3 s after 32 quick sweeps. At ten checkpoints a second, a simulated node then serves after 4 s at 0.3 s a request,
and after 81 s at 1.2 s. At 2 s it had not started in 6 minutes, nor exited, and at 3 s not in 15. That was not traced. The patch's run with 256 nodes was not finished.
