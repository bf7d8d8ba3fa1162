# A file system that ran out of inodes left no leader

State: fixed

Cost: 256 more objects of one byte in the reserve; a candidate in a full store lists it every 5 s

Found by the independent review of stores. Each record is a file, and the reserve held its bytes in a few dozen. Each piece that
it gave up bought one record, so it was spent before a checkpoint could free the log, and then no fence could be written.

The reserve now also holds 256 objects of one byte, and gives up a few with each piece and each job. `statvfs` was rejected,
since it says nothing of MinIO's disk. They come only once the log has had 512 records. Growing them with the log was tried first,
and kept an idle store's reserve changing for a quarter of an hour.

Only a leader used to collect. A candidate that finds no room now deletes what the newest root condemns, and writes a root whose
floor is its cut, so that the log before it can go too. The leader leaves four of the small objects for that. At first the
candidate waited for all this, and the simulator showed a node that stopped following meanwhile. It now runs in the background.

Tests: `tests/e2e/space/test_no_room.py`, and `StoreWithNoRoomAndNoReserve` in `tests/scenarios/space/stuck_collection_test.cc`.
