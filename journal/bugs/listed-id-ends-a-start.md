# A new node exited while absent drives hid a part of its store

State: fixed

Cost: on MinIO, a new node takes 3 s longer to exit if its store has really lost its id, and waits while a drive is away

**Found by** a model-made test of MinIO's drives. With two of three away, a node with a fresh cache directory exited with 1: "the store lists `cluster`, but does not give it".

**Cause.** [`HiddenStoreGuard`](false-missing-bucket-ends-a-start.md) saw only a missing bucket and an empty listing. Four other verdicts rest on a miss as well: an id that is listed but not given, roots with no id, other objects of a cluster with neither, and an id with no root.

**Fix.** All four go through the guard.

**Test.** `tests/e2e/durability/test_half_hidden_store.py`, where a proxy gives MinIO's answers.
