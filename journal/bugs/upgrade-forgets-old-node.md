# `UPGRADE` forgets an old node when the lead moves

State: fixed

Cost: for 10 s, a new leader also refuses for an old node that left up to 10 minutes ago

**Found by** a model-made test of the operator's tools.

**How it shows.** A node of the older release is paused, and the lead moves. 3 s later `UPGRADE` succeeds, though it should be refused for 10 s. That node exits with 2 when it wakes. No data is lost.

**Cause.** `Downstream::CheckAllRead` knows only the peers that have greeted this leader, and waits just 2 s for them.

**Fix.** In its first 10 s, a leader also checks the members that it knew as a follower. One that has only just started knows only those that were live then.

**Test.** `test_new_leader_refuses_an_upgrade_just_after_an_old_node_ran`.
