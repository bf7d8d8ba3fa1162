# Collection of the log slowed down without end on a versioned bucket

State: fixed

Cost: While the whole log cannot be listed, what earlier leaders left uncollected stays.

The list of known bugs had it. Every deleted record leaves a marker, and each collection listed `log/` from its start. On a versioned MinIO, on a busy machine, that listing took 0.2 s after 3,600 deletes and 1.25 s after 35,000, with a few hundred
records live. A request is dropped after 10 s of silence. The run was not continued to that point.

If that listing fails, the leader now lists from the last record that it deleted, which steps over no markers. After one that took over a second, it does only that for four times as long.

The first attempt listed the whole log once in 1,024 collections. Late creates land below the floor, and 20 of 462 seeds of the simulator found them left there. Deleting by version would defeat what the bucket's owner asked for. A refusal would
strand existing clusters, since versioning can be suspended but not turned off. On MinIO it [now has to be suspended](versioned-bucket-gives-old-latches.md).

Tables, manifests and roots leave markers too, but a few for each checkpoint where the log leaves thousands. Such a bucket still needs a lifecycle rule, since deletes free no space.

Tests: `test_collection_goes_on_if_the_whole_log_cannot_be_listed` in `tests/e2e/durability/test_unsafe_stores.py`, and `CollectionOfItsOwnEpochGoesOnIfTheWholeLogCannotBeListed`.
