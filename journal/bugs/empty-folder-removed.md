# Once an empty `blobs/` was removed, running nodes refused large values

State: fixed

Cost: none

The independent review of disks and their faults found it.
A node remembered that it had made the folder. It now makes a top-level folder again if that has gone. An epoch's folder is not made again, since it is never empty, so records went with it.

Test: `RemovedFolderIsMadeAgainUnlessItHeldRecords` in `tests/store/directory_test.cc`.
