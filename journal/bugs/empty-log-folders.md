# Each failover left an empty folder in a directory store

State: fixed

Cost: each collection of the log reads one folder more

**Found by** a model-made review of the code.

**How it showed.** `log/` gained a folder with each leader, which took an inode and a block, and which every whole listing opened.

**Cause.** An epoch's folder used to keep its start. Nothing removed it once starts had moved to `epochs/`.

**Fix.** A delete of an epoch's records removes the empty folders of earlier epochs, including those that an earlier release left. A leader that was paused meanwhile cannot write there, and finds that it was deposed.

**Test.** `test_failovers_leave_no_folders_and_a_paused_leader_comes_back` in `tests/e2e/space/test_no_room.py`.
