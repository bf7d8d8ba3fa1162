# A node could crash as it exited, when a request outlived its store

State: fixed

Cost: none

**Found by** a run of the cluster tests under TSan on a busy machine.

**How it showed.** Once, a node that was stopping read freed memory in `OwnedStore::Claim::Create`, and died of SIGSEGV.

**Cause.** A create or delete runs to its end in its loop's `tasks()`, even if its caller is cancelled. A node stops its other loops before it frees its store, but the main loop, where its watches write, finished its turn after `Serve` had returned. A request that was answered in that turn went on with a store that was gone. The tools had the same fault with the wrappers and caches that their tasks own. They could also run their loop a second time, to ask about a missing bucket, and that resumed whatever was left.

**Fix.** `RunTask` cancels the loop's `tasks()` the moment that its task ends. Every command now uses it, so none keeps a loop from one task to the next. Sharing ownership of the store with each request was rejected, since it would not have covered the caches' detached reads.

**Test.** `OwnedStoreAtExit.ACreateEndsWithTheProgramsTask` and `ADeleteEndsWithTheProgramsTask` put the task's end and the store's answer in one turn. Both fail every time without the fix.
