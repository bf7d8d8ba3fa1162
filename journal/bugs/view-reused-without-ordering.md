# A serving thread let go of a View with no ordering against the scans thread

State: fixed

Cost: up to four atomic operations in each turn of a serving thread

**Found by** a model-made review. It never showed, and x86 orders these accesses anyway.

**Cause.** `Gateway` reuses the holder of its View once `use_count()` is 1. A page on the scans thread may have been the last other owner, and that count is read with no ordering.
On a weaker processor, the View could be freed before that thread's last reads.

**Options.** A new holder for each turn would make reads from memory allocate. ThreadSanitizer cannot follow a fence.

**Fix.** `IsSoleOwner` also drops a copy of the pointer, which acquires the count. The other two uses of `use_count()` stay on one thread, or touch nothing that the other owner did.

**Test.** `SoleOwner.ComesAfterWhatTheOtherOwnerDid`, which fails without that only under ThreadSanitizer.
