# An audit of deadlines, deputies and the wider log

A model-made audit, by a tester that wrote none of the code. It found no lost write, and one wrong answer, which 0.4.0 has too and which is now fixed.

## Method

Nodes ran as processes, each in its own network namespace and on clocks that could be stopped. A proxy before the store held, repeated, dropped and failed requests, and let some land after
their failure. Clients recorded every request and reply, for 75 s in most runs: pipelines, conditions, tokens, transactions, scans, pins, dates, ages, and twelve Python clients with short timeouts.

Each run ended by killing all nodes and emptying their caches, but for the ledgers. The new nodes' `HISTORY` was checked against the writes, and every reply against that.
Of 22 kinds of forgery in a record, the checker caught 20 in the first record tried. The other two, an old date and an old age, it caught in a second record with fewer outages.
The scripts are not in the repository.

The machine's load was 20 to 500 on 32 cores. So answers were judged, and the length of a failover was not.

## The promises

| Promise | Checked by | Result |
| --- | --- | --- |
| An acknowledged write survives, at its timestamp. A refused one never applies. | Every write, through kills and pauses of a leader whose records then land late or twice | Held |
| Reads and scans are exact, `LATEST` is linearizable, and `RECENT` is at most 5 s stale | Every reply | Held |
| Conditions, tokens and a connection's order | Every write | Held |
| `TOOOLD` comes only below the horizon, which never passes a pin or moves back | Replies and `INFO` | Held |
| A write commits at or before its `MAXTS` or `NOTAFTER`, or never | 56,637 writes | Held |
| Once the deadline has passed, no `LATEST` read misses the write | The same, and freezes aimed at such writes | **Broke**, and was fixed: see below |
| Python: after `UnknownOutcomeError`, the client's own read and a read at `deadline` settle the write. So does anyone's if `settled`, which `strict_deadlines` ensures. | 1,542 such errors, of which 601 had committed and 130 were not settled. Also 8 copies sent just after a panel's thaw. | Held, but it rests on the row above |
| S3 has two deputies by default, and one or two nodes work as without | `INFO`, and runs of that size | Held |
| A panel spans as many zones as it can. A slow deputy is replaced, unless that costs a zone. | Calm moments, and 80 ms added to a deputy's link for 8 s | Replaced in 3 of 3, and kept in 4 of 4 where it was its zone's only node |
| A restart of all nodes needs nobody. After all have rebooted, it takes every member's disk and 32 s. | Each run's end, and one reboot | Held. Nobody led for 38 s without one member, and one did 35 s after its return. |
| `takeover` loses nothing when every disk is gone | One run's end | Held |
| 0.4.0 rolls to this release and back | Two runs, with kills and pauses of the leader | Held |
| A date shows every write acknowledged before it, none sent 10 ms after it, and none that `LATEST` lacked 0.5 s later. An age is at most 5 s too old. Both are refused only near a leader's end or a freeze. | 12,800 dates and 41,681 ages served, and 4,997 refused | Held |

Not tried: wall clocks that are wrong but for a freeze, trusted clocks, a full store, MinIO with several drives, images of disks, TLS, and values over 4.5 MB.
Pickups in a stall, and ages on a follower without the store, were checked only for wrong answers, and not for being served.

## What broke

A write with a deadline reaches the leader, which asks for the store's date or a vouch. The leader is frozen with its clocks, and the answer waits in its socket.
`LATEST` reads are sent 4.5 s after the deadline. At the thaw those reads lack the write, and it then commits, with a timestamp before its deadline.

None of the runs below showed it. It first came in 3 of 13 freezes of a whole panel under `NOTAFTER` writes. With the answer held on purpose, on 0bfd7546:

| Deputies | Deadline | Frozen | Rounds in which reads missed the write |
| --- | --- | --- | --- |
| 0 | `NOTAFTER` | The leader | 1 of 2, and 2 of 2 on 0.4.0 |
| 0 | `MAXTS` | The leader | 2 of 2 |
| 2 | `NOTAFTER` | The leader | 2 of 2 |
| 2 | `NOTAFTER` | The panel | 1 of 2 |
| 2 | `MAXTS` | The leader | 5 of 14 |

After [the fix](bugs/read-passes-a-write-judged-after-a-thaw.md), on d1bb7082, no read missed the write in 42 such rounds, in 27 of which it committed, or in 6 freezes of a panel.

## The runs

The store was `blob_server`, 20 to 60 ms away, unless a row names another. Those on S3 had two deputies, unless a row says otherwise.

| Nodes | Faults | Commit | Requests | Versions | Faults made | Last epoch |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | Freezes of nodes and panels, stalls, cuts | 226a46db | 28,025 | 6,074 | 10 | 4 |
| | | 20ab47a1 | 53,406 | 8,371 | 12 | 8 |
| 6 | Kills of panels and of all, cuts, a lost store, wiped caches | 20ab47a1 | 49,452 | 6,472 | 35 | 15 |
| | | 1042d306 | 30,414 | 4,070 | 25 | 15 |
| 4 | Kills and pauses of the leader with records held, and a meddling proxy | 4a237634 | 25,336 | 1,817 | 17 | 15 |
| 3 | The same with no deputies, and kills of all | 4a237634 | 18,976 | 699 | 22 | 7 |
| 4 | Only such kills and pauses, under more writes | 20ab47a1 | 77,613 | 11,686 | 17 | 17 |
| | The same, with the store taken for Amazon's | 0bfd7546 | 44,378 | 7,438 | 15 | 16 |
| 4 | MinIO: such kills and pauses, the proxy, and kills of MinIO | 0bfd7546 | 27,954 | 2,578 | 26 | 10 |
| | | 1042d306 | 18,966 | 54 | 25 | 9 |
| 3 | A roll from 0.4.0 and back | 4a237634 | 33,687 | 2,587 | 18 | 15 |
| | | 0bfd7546 | 22,809 | 2,134 | 18 | 13 |
| 3 | Crashes and stalls, and then every date and age, 20 ms apart | 20ab47a1 | 52,730 | 7,419 | 13 | 12 |
| 3 | The same in a directory, with freezes | 0bfd7546 | 52,367 | 6,430 | 14 | 7 |
| 5 | Elections while the store fails or holds up to a quarter of requests | 0bfd7546 | 41,986 | 5,761 | 23 | 8 |
| 1 | Kills, reboots, freezes | 0bfd7546 | 23,198 | 2,504 | 18 | 8 |
| 2 | The same | 0bfd7546 | 46,287 | 5,003 | 17 | 12 |
| 5 | A reboot of all | 0bfd7546 | 54,646 | 2,344 | 12 | 13 |
| 6 | Slow deputies, in three zones and in one | 0bfd7546 | 70,741 | 12,600 | 6 | 3 |
| | | 1042d306 | 48,996 | 8,242 | 6 | 6 |

The checker flagged four of these twenty.

| Run | Flag | Cause |
| --- | --- | --- |
| Freezes, second | 176 timestamps were over 1 s behind the true time | The cluster's clock lags after a freeze, as documented. The check had been written for runs with none, and now only notes that. |
| One node | One `FUTURE` | The load took that timestamp from its own clock, just after a freeze. |
| Roll, first | `LAGGING` 8 s after the last fault | All three nodes had just restarted, as 0.4.0, and took 6 s to start on that store. |
| MinIO, second | `NOLEADER` 9 s after the last fault | **Open.** At a load of 500, four nodes that had just started claimed four epochs in turn. Each cut the last one's campaign short, and the fourth led 15 s after the first claim. |

The last did not recur on a store that was evenly 150 ms away, where each of 12 failovers took one claim, on 0.4.0 too. In that run followers also logged "Check its drives" of a MinIO that was only slow.

## After the last fix

At 2bb57ee3, 15 runs of all 14 set-ups recorded 487,401 requests under 229 faults. No write was lost and no answer was wrong, nor in 18 aimed and 10 random freezes.
Ten runs were flagged. Two refused requests for about 9 s after all nodes restarted on a slow store, and one was the script's fault. Seven were starved of cores, committed under 700 versions each, and are weak evidence.
In one of those, nobody led within 50 s of a reboot of the whole panel.
