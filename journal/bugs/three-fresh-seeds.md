# Fresh seeds that fail

State: partly fixed

Cost: none

**Found by** the simulator. A seed replays only on the commit that is named, and all but the first need `--failing-minio`.

| Commit | Seed | Failure | State |
| --- | --- | --- | --- |
| 5307493a | 7000807 | [`RECENT` missed an overdue write](recent-misses-overdue-write.md) | Fixed |
| 5307493a | 8001714 | [A needless election](overwritten-claim-deposes-winner.md) | Fixed |
| 5307493a | 8000853 | [No reachable leader in time](failover-takes-thirty-requests.md). With records of 197 bytes, the handover's own batch took 12 s. | [Fixed](state-makes-every-batch-late.md) |
| e6fe9c4c | 1805, 2967 | `UNKNOWN` with no excuse, under leaders whose records hold 88 and 64 bytes. A batch with the cluster's state then takes seconds. In the second, that seems to change the timeline each time, so that it never ends. Real records hold 1 MiB. | [Fixed](state-makes-every-batch-late.md) |
| 1cc23592 | 9100133, 9101044 | The same, with records of 53 and 67 bytes | [Fixed](state-makes-every-batch-late.md) |
| 1cc23592 | 9100249, 9103158, 9103407 | No reachable leader in time, on a slow store | Not traced |
| 1cc23592 | 9101631 | A thawed leader, whose successor's claim may have been out of sight, refused requests for 10 s before it gave up | Not traced |

The last four pass on a new build of 1cc23592, with or without either option, though 9100133 fails there. They probably came from another build, and count as open.

At f5c8a4c4, 18 of 60,000 seeds from 12000000 failed, and one of the next few thousand. None lost a write. The 5,000 from 12015000 and from 12040000 had `--failing-minio`,
and those from 12030000 had `--deputies`. The rest had no option.

| Seeds | Failure |
| --- | --- |
| 12042049 | **`LATEST` missed a write whose deadline had passed.** Both nodes' wall clocks were fast, and the leader was frozen with its clock more than once. [Fixed.](freeze-that-sets-clocks-right.md) |
| 12014840 | **Dates were up to 6 s too new,** after every node's clock was set back. [Fixed.](pause-ends-a-dispute.md) |
| 12005938 | **A date was 0.7 s too old,** on a lone node with a wrong clock, after a freeze. [Fixed.](disputed-dates-are-guessed.md) |
| 12015241 | **An age did not count from after its connection's past.** [The check was wrong.](age-check-misses-a-step.md) |
| 12016872, 12019559, 12045457, 12054186, 12055146, 12061972 | Writes still got `UNKNOWN` once the faults had stopped. [Fixed](state-makes-every-batch-late.md). |
| 12017179, 12041305 | No reachable leader in time, after a handover that took 11 s or more in tiny records. [Fixed](state-makes-every-batch-late.md). |
| 12059885 | The same, with a successor that was slow to catch up. [Fixed](gaps-filled-one-by-one.md). |
| 12016811 | `UNKNOWN` behind a batch in tiny records. [Fixed](state-makes-every-batch-late.md). |
| 12043156 | `NOLEADER` at a candidate that had lost. [Fixed](candidate-sleeps-through-a-rival.md). |
| 12003668 | `LAGGING` while [an unreadable claim](smaller-refusals.md) kept every node from leading for two minutes. Open. |
| 12046241 | `UNKNOWN` in a failover of two leases. A held record landed just before the claim, and the leader confirmed more, whose lease the candidate then had to wait out. The leader froze at 10.2 s, the claim came at 12.2 s and the lead at 14.4 s. The leader was cut off and killed just then, so it could not give up that lease, and F2 needs the wait. The checker counts one failover where there were two faults, and was left as it is. |
| 12018362 | A read timed out after 5.5 s, for 3.4 s of which the store failed its requests or hid its tables. The checker does not count that time toward a timeout. Open. |
| 12040580 | `STEPDOWN` passed over a node from which the store hid a record. That is right, but the simulator's recorder did not note a false miss of the watch's `HEAD`. Fixed: with that line alone, the seed passes at f5c8a4c4. |

**Test.** None but the seeds.

At 1dbb1a16, seed 13020097 had no recovery under a leader with one record of 58 bytes in flight, like those above. In 13013317, two nodes that had each led without writing
[took the next stamp for a freeze](stalled-log-taken-for-freeze.md), it seems, and refused a write. That is open.

At d774d786, 3 of 8,000 seeds with `--failing-minio` failed, and none of 20,000 without.

| Seeds | Failure |
| --- | --- |
| 14005883, 14006755 | No reachable leader in time. [Fixed.](rivals-spoil-a-slow-campaign.md) |
| 14002882 | `UNKNOWN`, while every write to the store was sent twice for 4.5 s. A latch whose write was sent twice is never used, since the late copy could lower it (L12). So the leader ran out of marks, and wrote no record until that ended. The wait is right, but the recorder notes no trouble for such a write. Open. |

At 1a0c5b05, these refusals had no excuse. Each seems to be a bug that is known and open.

| Seeds | Failure |
| --- | --- |
| 15018304 with `--deputies`, 15026793 | With deputies, [a node that had lost the store refused an age](lost-store-refuses-ages.md). |
| 15027039 with `--deputies` | A node that had started amid a long failover [took it for a freeze](stalled-log-taken-for-freeze.md). |

In 15018304 and 15026793 the store was out of reach for the whole wait. No cure was tried for 14002882 or 12018362, which would pass only with a new excuse in the checker, nor for 13013317.

At 707e34e4, these failed in a sweep from 16000000. None lost a write.

| Seeds | Failure |
| --- | --- |
| 16009456 and 16018632, with `--failing-minio` | An age did not count from after its connection's past. The answer was right, but [the checker had missed a late write](../changed-tests-after-0.3.0.md#made-as-strict-again). Both now pass on the same schedule. |
| 16002901, 16006017, 16022892 | `OVERLOADED` for a write with a deadline, just after an election, though the clock had lost too little time. In the first, a lone node with a wrong clock had led before and died at once. By a reading of `LostTime::Inherit`, the undated step then counts as lost time, since that clock could have made it. To count less could let a write commit late, so nothing was tried. The other two also have clocks in dispute. Open. |
| 16013215, and 16017634 with `--deputies` | With deputies, [a node that had lost the store refused an age](lost-store-refuses-ages.md). Fixed. |
| 16021144 | `UNKNOWN` at a node that had been cut off from the store and the leader. It took 1.1 s to find the next leader's start, and then had to jump to a checkpoint. Why it took so long was not traced. Open. |

At 25b865fd, 18 of 80,000 seeds from 17000000 failed. None lost a write.

| Seeds | Failure |
| --- | --- |
| 17064750 | **A date lacked writes** after a stall and a failover, with half of the clocks fast. [Fixed.](date-lacks-a-late-write.md) |
| 17052304 | An age left out a write that a client had seen, by the check. The answer was right: the write was sent after the read. The clock was slewed by 1.4 ms while its batch was open. The checker had no sighting of that, and took it for time under way. It now notes the gain at each batch that may be late, and the seed passes on the same schedule. |
| 17041336 | The same report, and a right answer too. The old leader's clock was 80 ms ahead of its successor's. The checker took a hold that ran to the end of the old clock to cover the successor's first commits, which no read could have left out by it. A hold now ends at the newest timestamp that its node could read, and the seed passes on the same schedule. |
| 17024900, 17062248, 17062274, 17063977, 17071520, and 17017766, 17038282 and 17078425 with `--deputies` | With deputies, [a node that had lost the store refused an age](lost-store-refuses-ages.md), with `UNAVAILABLE`. The blame is right, and not stale: each of its hundreds of requests for the date failed during the wait, the last within 11 ms of the reply. The checker allows that error only for a failed request for data. Fixed. |
| 17046457, and 17058107 with `--deputies` | `OVERLOADED` for a write with a deadline, though the clock had lost too little time. Not traced. |
| 17001740; 17019341, 17028953 and 17049966 with `--failing-minio`; 17078416 with `--deputies` | An error with no excuse: in turn `LAGGING` for an age, `UNAVAILABLE` for a missing table, `UNKNOWN`, `UNAVAILABLE` for a timeout, and `UNKNOWN`. Not traced. |
