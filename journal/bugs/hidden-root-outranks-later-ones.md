# A leader that missed the newest roots left a store on which no node started

State: fixed

Cost: on S3 servers other than Amazon's, a create, a listing and a delete for each checkpoint, and up to one listing in 2 s for each node

A model-made test with MinIO's drives away in turn sometimes left such a store. One way there needs only one leader. Say that roots 8 to 10 are out of sight. A new leader finds 7, writes 8 and 9, and
collects the manifest that 10 names. When the drives are back, every search ends at 10.

A root now first gets an [anchor](../reported-absence.md), which is named by its checkpoint. A search takes the latest checkpoint of either, and the next leader writes its roots above the stale one.
Until then `verify` still reports that root's manifest.

**Test.** `HiddenRoots.ThatComeBackAboveALaterLeadersStopNoNodeFromStarting`.
