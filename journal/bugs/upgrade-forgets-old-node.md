# `UPGRADE` forgets an old node when the lead moves

State: open

Cost: none yet

**Found by** a model-made test of the operator's tools.

**How it shows.** A node of the older release is paused, and the lead moves. 3 s later `UPGRADE` succeeds, though it should be refused for 10 s. That node exits with 2 when it wakes. No data is lost.

**Cause.** `Downstream::CheckAllRead` knows only the peers that have greeted this leader, and waits just 2 s for them.

No fix has been tried.

**Test.** `test_new_leader_refuses_an_upgrade_just_after_an_old_node_ran`.
