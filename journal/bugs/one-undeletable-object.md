# One object that could not be deleted stopped all collection

State: fixed

Cost: none

Found by the independent review of disks: with one dead table that could not be unlinked, nothing more was deleted, and the
store filled for good. Each stage of collection returned at its first failure, and the later stages never ran.

The stores now try every name of a delete. A sweep goes on to the manifests, the log and the roots, and reports its failure
afterwards. It is tried again with each checkpoint, and after pauses that double up to 30 s. Where the oldest manifest says which
blobs to look at, it stays until the next full listing.

Test: `FailingDeletes` in `tests/scenarios/space/stuck_collection_test.cc`.
