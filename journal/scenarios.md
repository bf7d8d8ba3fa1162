# Scenarios

Fifty situations that have broken other engines, or that this design invites. Each is a test on the
simulated cluster in `tests/scenarios`, unless the table names another folder. Pause points and
store traps force the bad timing, and probes or caught requests show that it happened. All of
`scenarios_test` takes about three seconds of processor time.

| | Situation | Tests |
| --- | --- | --- |
| 1 | The cursor's key is deleted, under a pin | `Scan.GoesOnExactlyAfterItsKeyIsDeleted…` |
| 2 | The same with no pin | `Scan.WithNoPin…` |
| 3 | Deletes ahead, of everything, and a reinsert | `Scan.KeepsTheNextKey…`, `GoesOnAfterEveryKey…`, `DoesNotRepeatItsKey…` |
| 4 | A cycle between all pages | `Scan.IgnoresInsertsOnBothSides…` |
| 5 | A read fails, or the node dies, in mid-scan | `Scan.LeavesNoGap…`, `GoesOnAtAnotherNode…` |
| 6 | Awkward bounds | `Scan.KeepsToEveryPairOfBoundsAndPrefix` |
| 7 | A reader stalls while taking its View | `StalledReader.*` |
| 8 | A generation starts under a held View | `NewGeneration.*` |
| 9 | 2,000 readers | `Pruning.TwoThousandReaders…` |
| 10 | Views released in every order | `Pruning.EachGenerationIsFreed…` |
| 11 | An old version in ingest, and a jump | `Pruning.VersionLeftInIngest…` |
| 12 | A pin through failover and restarts | `Pins.HoldThrough…` |
| 13 | A pin races the horizon | `Pins.ThatRaceTheHorizon…` |
| 14 | Reads around the horizon and the cut | `Horizon.IsExact…` |
| 15 | An ancient key; a cut in every gap | `Horizon.LeavesAKey…`, `PutsAndDeletesReadRight…` |
| 16 | Transfers | `Transfers.KeepTheirTotal…` |
| 17 | Empty values and our own markers | `AwkwardBytes.*` |
| 18 | An update on stale evidence | `StaleEvidence.*` |
| 19 | Thousands of those, then promotion | `Promotion.PromotedFollower…` |
| 20 | Racing inserts and deletes | `Writes.RacingInserts…` |
| 21 | A refusal rests on a discarded write | `Failover.RefusalThatRests…` |
| 22 | A token across a failover | `Failover.TokenApplies…` |
| 23 | A paused leader wakes | `DeposedLeader.AcknowledgesNothing…`, `Failover.FollowerThatHearsOnly…` |
| 24 | Its creates land late | `DeposedLeader.CreatesThatLand…` |
| 25 | A fence lands in a collected slot | `SlowCandidate.NeverLeads…` |
| 26 | A create is retried | `RetriedCreate.*`, `Lease.IsNotRenewedByARetry`; `tests/store/s3_test.cc` for 409 itself |
| 27 | Deaths in a checkpoint and a promotion | `DeathInACheckpoint.*`, `Promotion.BeforeAnyCheckpoint…` |
| 28 | Handovers | `Handover.*` |
| 29 | Clocks an hour out | `WrongClock.OnTheNextLeader…`, `SteppedOn…` |
| 30 | The leader loses its peers, or the store | `UnreachableLeader.*` |
| 31 | A follower is left behind | `LeftBehind.*`, `DelayedReply.*` |
| 32 | Bad manifests and failed pickups | `BadManifest.*`, `SlowPickup.*`, `FailedPickup.*` |
| 33 | Bad cache directories | `tests/e2e/availability/test_cache_directory.py` |
| 34 | A late pointer; a blob moves under a reader | `DelayedPointer.*`, `RewrittenBlob.IsStillReadRight…` |
| 35 | The store stops or fills; the cache disk fills | `StoreOutage.*`; `DiskCacheTest.FullDiskOnlyCausesMisses` in `tests/cache`, which has no cluster and no load |
| 36 | A power cut | `PowerCut.*`; `tests/e2e/durability/test_power_cut.py` |
| 37 | The origin finds its write before the leader does | `Failover.WriteThatItsOriginReads…` |
| 38 | The floor under a new leader | `SlowCandidate.FindsTheFloorUnfallen…` |
| 39 | Acting on an unsynced object | `UnsyncedObject.*`; `tests/store/power_cut_test.cc` for directories |
| 40 | One value of a blob dies early | `Blob.StaysWhenOneValueDies…` |
| 41 | A forward has copies | `Failover.Forward…`, `SimulationFindings.WriteAddressedToAnEarlierEpoch…` |
| 42 | A pipeline across a fence | `PipelineAcrossAFence.*` |
| 43 | The lease is shortened | `Lease.ThatIsShortened…` |
| 44 | The horizon after a jump | `Horizon.MovesWithAJump…` |
| 45 | A stalled `RECENT` read | `StalledRecentRead.*` |
| 46 | A key is purged while its value moves | `RewrittenBlob.DoesNotRevive…` |
| 47 | A record is missing from the middle | `MissingRecord.*` |
| 48 | A wrong clock at a cold start | `WrongClock.OnTheFirstNodeUp…` |
| 49 | A watched key comes and goes | `Writes.WatchOnAnAbsentKey…`; `test_watch_sees_a_key_that_came_and_went` in `tests/e2e` |
| 50 | The largest commit, through a store of 8 MiB/s | `LargestCommit.*` |

`DamagedObject` goes through every table, blob, manifest, root and record of a small store, and
removes it, flips a bit, truncates it, empties it, or puts another object in its place. A fresh node
must then refuse to start, answer `CORRUPT` or `UNAVAILABLE`, or be right.

## What they found

No fault in the product. They were written after the simulator's first sweeps, whose findings are in
`tests/scenarios`. So the question was whether they could fail at all.

- **Planted bugs.** The first version caught 23 of 29. Two of the rest are in the directory store,
  which the simulated cluster does not run. Four were real gaps: a forward resent within an epoch, a
  forward resent after a jump, a probe answered with no lease, and lag counted from the reply. Each
  now has a test that catches it. With the simulated store ignoring requests to sync, `PowerCut` and
  both cases of `UnsyncedObject` fail.
- **Timing that never happened.** Five tests would have passed without reaching their case, and only
  their probes said so. A node that was meant to jump, or to fence a collected slot, caught up from
  the pushes in its socket or from the leader's backlog.
- **Other seeds.** A story should not depend on the seed, so we ran them under 100. Several failed
  now and then, mostly because "caught up" was true of a node that was fresh from the store and had
  no link to the leader yet. `CatchUp` now waits for the leader's word.

One wrong guess: we expected a fenced leader whose store replies are held to serve the new value.
It answers `LAGGING`, which is right, since it cannot know of the fence.
