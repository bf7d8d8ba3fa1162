# A leader that had once run short of room never repacked a large blob

State: fixed

Cost: in a store that stays tight, a try for room fills it for a moment, at most every 10 minutes in the end

Found by the simulator, which then excused it by killing the leader. After a shortage a leader took only steps that fit in the
reserve, for as long as it led, and a blob with more live bytes than that kept its dead values.

When only such blobs are left to drain, the reserve now grows by the size of the data. If that works, room is ample again. If not,
it shrinks back without calling the store full. Simply forgetting the shortage after a time was rejected: the step that then fails
stops all writes. The simulator's excuse is gone.

Test: `LargeBlob` in `tests/scenarios/space/stuck_collection_test.cc`.
