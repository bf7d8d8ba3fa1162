# One kind of step that did not fit kept all others from freeing a full store

State: fixed

Cost: a full store can have more than 16 runs

**Found by** a model-made run on 16 machines. A model that read the code found the pause. About 70 fills of small stores had not shown either, since none reached 17 runs.

**How it showed.** With 17 runs whose merge needs more room than is left, deleting most of the store frees nothing. And after some minutes of failed steps, `UNPIN` takes up to five more to have any effect.

**Cause.** Above 16 runs only merges were tried, and they free the least. All kinds of step shared one pause, which doubled with each failure and which nothing ended.

**Fix.** Merges are not urgent in a full store. Merges, purges and drains each have their own pause, in `Setbacks`, and it ends when there is more garbage or more room. In a full store a step does only its own kind of work.

**Tests.** `DeletedRows.AreFreedThoughMergesAreUrgent` holds one merge's upload until 17 runs have piled up. `DeletedRows.AreFreedSoonAfterTheirPinGoesThoughCompactionHasLongFailed` has the pause. Both are simulated.
