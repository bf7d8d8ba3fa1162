# A store that has no room, no reserve and no garbage has no leader

State: partly fixed

Cost: none

These were known limits: MinIO's quota or trash, another program in the reserve's room, a store that 0.1.0 filled, kept roots,
and deletes under a pin.

A candidate now frees [all the garbage that it safely can](out-of-inodes.md), again and again, so each of the first three ends
by itself if there is some, or when the trash is emptied.

What is left cannot be fixed by deleting. A lease is a record in the store, so a store that takes no create has no leader, and
then no node can show that it is current. That is so when a quota has been passed by live or pinned data, or another program takes
each byte that is freed. Reads at a timestamp go on, and a leader comes as soon as there is room.

One root in 256 is still kept for ever, since the search for the newest relies on it, so a small store that stays full for months
loses its reserve. That was not attempted. A delete under a pin takes room and frees none, so it is still refused once it would take
compaction's room: accepting it is what would leave no leader.

A `restore` that left 0.8 MiB free used to end in the same state. A leader now [goes by the room that it has](short-reserve-loses-its-leader.md), and `restore` refuses to leave under 4 MiB
(`test_restore_refuses_to_leave_no_room_for_a_leader`). With under about 1.5 MiB, the 256 roots between two milestones still take the last room in the end.

Test: `test_store_with_no_room_no_reserve_and_no_garbage_has_a_leader` in `tests/e2e/space/test_no_room.py`, expected to fail.
