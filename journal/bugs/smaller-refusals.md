# Smaller refusals and needless failovers

State: open

Cost: none yet

Model-made tests and reviews found these. Two more are fixed: [a restore with few inodes left](young-cluster-out-of-inodes.md), and [two saved backups that both exited with 1](saved-backup-reports-conflict.md).

| What happens | The test that is expected to fail |
| --- | --- |
| A store clock that is steadily fast gets a new cluster's writes with a near `NOTAFTER` refused for a minute. Exempting the first leader [was tried](frozen-leader-outlives-deadline.md), and let a write commit late. | `LoneClock.OpenBugRefusesShortDeadlinesIfTheStoreIsFast` |
| With two nodes, a cut and a stall that begin together depose the leader. A refused link and a log that stands still are also all that shows its death. | `CostlyElection.OpenBugFollowsACutAndAShortStallInAClusterOfTwo` |
| `UPGRADE` misses a paused old node if the leader has only just started, and [never heard of it](upgrade-forgets-old-node.md). To refuse for a node's first 10 s was not built, since a rolling upgrade sends its `UPGRADE` just then. | `test_leader_that_has_just_started_refuses_an_upgrade_too` |
| A leader that is paused for over a quarter of its lease can be replaced. It looks dead, and a longer wait would slow every real failover. | `ShortPause.OpenBugMovesTheLead` |
| With a drive of MinIO down, a half-written claim or start leaves no leader. A candidate must read each claim that it skips, to know that it is durable (L6). | `CostlyElection.OpenBugWaitsForTheUnreadableClaimOfADeadCandidate` |
