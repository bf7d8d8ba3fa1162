# Smaller refusals and needless failovers

State: open

Cost: none yet

Model-made tests and reviews found these. No fix has been tried, and only two have a test.

| What happens | Evidence |
| --- | --- |
| A store clock that is steadily fast gets a new cluster's writes with `NOTAFTER` refused for a minute | 3 of 3 runs |
| With deputies, a follower that has lost the store refuses ages | One of 1,300 seeds with `--deputies` |
| With two nodes, a cut and a stall that begin together depose the leader. A refused link and a log that stands still are also all that shows its death. | `CostlyElection.OpenBugFollowsACutAndAShortStallInAClusterOfTwo` |
| `UPGRADE` misses a paused old node if the leader has only just started | Reading |
| With a password, a running tool is locked out once its nodes advertise other names | Reading |
| With a drive of MinIO down, a half-written claim or start leaves no leader. A candidate must read each claim that it skips, to know that it is durable (L6). | `CostlyElection.OpenBugWaitsForTheUnreadableClaimOfADeadCandidate` |
