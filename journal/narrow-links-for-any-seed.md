# Scenarios of narrow links that passed by luck

Sealed epochs shifted the simulator's random stream, and several scenarios began to fail. Most had failed for other seeds
before. To find the causes we added an offset to every test cluster's seed, and printed the windows every 100 ms. No scenario's limit was
changed. All figures are from the simulator.

| Scenario | Seeds that failed | Cause | Fix | Then |
| --- | --- | --- | --- | --- |
| `IntoTheLeaderCarriesWhatItCanAndPassesProbes`, `CarriesNoWritesThatWouldArriveTooLate` | 3 and 2 of 6 | A burst of 686 KB took 1.1 s, and one reply reported it all. The link window counted that as the last 300 ms, and sent 752 KB more. | What was carried is scaled by how long it was awaited. | 0 of 12 |
| `LeavesTheLeadersOwnWritersAFairShare` | 1 of 6 | The leader's share was exactly the average follower's. Its only margin was one row for each commit's round trip, which the look at the gate doubled. | The share is a quarter larger. | 0 of 72 |
| `NodesShareTheRecordsThatTheyReplay` | 2 of 6 | After a replay, each node asked for up to 32 unwritten slots a second time. | The tailer reads ahead at the end only of a log that it has seen grow. | 0 of 60 |
| `CarriesWhatItCanAndKeepsTheLease` | 3 of 60 | Commits waited for four pieces of the reserve that shared the link, for 2 s of their 2.9. | Only as many go together as the link last carried in 0.5 s. | 0 of 200 |

The last fix has a price. It cannot tell a narrow link from a distant store, so one whose creates take over 0.25 s may get one piece at a time.
`IsNotSuspectedOfAStoreThatMovesAwayUnderLoad`, at 0.4 s, passes for the same 200 seeds. It was not measured on a real store.

## What failed

| Trial | Seeds that failed |
| --- | --- |
| Scaling a burst by its probe's round trip. After a stall the leader answers only the newest probe, which is young. | 2 of 12 |
| [Four smaller pieces](patches/reserve-pieces-by-time.patch), sized to take 1 s. The first round is as large as before, and four uploads still crowd the log. | 4 of 60 |
| As many pieces as the link carries in 1 s | 2 of 100 |

## The open bugs

A checkpoint's upload still crowds out the log at 8 and 20 Mbit/s. The two scenarios that show it had a fixed number of rounds, and at 8 Mbit/s 9 of 12 seeds ended too
soon. Both now load until the bug shows, with a checkpoint every 10 s. That takes 14 to 318 rounds at 8 Mbit/s (18 seeds), and 58 to 85 at 20 (12 seeds).
