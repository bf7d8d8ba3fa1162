# One false "not found" stopped nodes, or was reported as a rollback or as damage

State: fixed

Cost: on S3 servers other than Amazon's, a store that truly lost an object gives `UNAVAILABLE` and a warning, not `CORRUPT` and an exit

A model-made review and model-made tests on MinIO found it. One missed get of `cluster` ended each node. At a start it gave exit code 2, or hid all roots but the first, so that the operator
was told to accept a loss. A missed table gave `CORRUPT`. Reading showed more: a missed `origin` made a node refuse its note, a miss in a leader's trial ended it,
and a missed start made an upgraded store's new epoch look like an old one.

Each took a request's word for proof. [A store's kind now says what a miss is worth](../reported-absence.md). Where it is only reported, creates and deletes fail while it lasts, and a starting node waits.
A restore repeats its origin in the object `cluster`. A node with no note still exits with 1 if it finds no id or root, since it may have been given the wrong store.

**Test.** `test_false_misses.py`, `VanishedDrive.*` and `Migration.DoesNotTakeAnEpochForAnOldOneBecauseItsStartIsMissed`.
