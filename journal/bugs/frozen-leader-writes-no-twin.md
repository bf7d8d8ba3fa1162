# A leader whose clock stood still wrote no twin, and a late fence could replace its record

State: fixed

Cost: only on an S3 server that is or may be MinIO. Each record takes three requests for two, in the same two round trips. Each try to take over takes three more
requests, beside its others, which can add one round trip. If another try has bid already, it takes six, and can add four. An ended epoch keeps its last bids for good, usually one of a single byte

A tester found it on MinIO behind a proxy. A leader's machine was frozen with its clocks for 1.2 s while a record was on its way. It thawed, saw no lapse,
acknowledged the write with no twin, and died before any push arrived. The store then let a candidate's fence replace the record. The write was gone, and
`verify` passed. It took all three: the store's failure, the freeze and the death.

A leader knew that a fence might be on its way only by its own clock, and L8's looks rested on the same test. Now the candidate tells it (L12). It creates
a bid, looks at the slot again, and fences only if that is still empty. The leader creates its record and then looks for the bid. Each writes before it
looks, so one sees the other. A bid, or a look that fails, counts as a lapse: the leader writes a twin and looks for a later epoch. So a frozen leader
whose record replaces a fence no longer acknowledges that either.

| Earlier attempt | Result |
| --- | --- |
| Take the lease for lapsed at every record | Each commit takes four requests in a row for one. At least 39 scenarios failed, many because a slow or distant store was no longer served. |
| Write a twin after every record | It doubles the log's bytes and each commit's time. `SlowMinio` fails from 0.55 s a request. |
| [Send the twin beside the record](../patches/twin-beside-record.patch) | It cures this at no cost in time, but makes a worse loss. A twin can then be on its way to a slot that a fence has won fairly. If it replaces the fence's twin, the successor's acknowledged writes are cut off, by one failure of the store and with no freeze. |
| The bid, with each request after the last | A commit took three requests for two, a failover three more, and `SlowMinio` failed from 0.75 s. Its scenario also proved too little, since the trap for the fence caught the bid, whose name begins alike. |

## Why it is so

- A bid decides nothing. It only makes a leader do what one with a sound clock does anyway, and all bids are alike, so replacing one changes nothing.
- Bids are not collected as twins are. A leader may be frozen for any time before its look, and needs the bid then. Keeping only an epoch's last bid is not
  enough: a bid goes beside the twins of the slots before it, so one can lie beyond the fence that wins. So only the collector's own epoch loses its bids.
- For the same reason a bid is no sign that an epoch went on, when a node looks for a rollback.
- A bid that does not fit makes room as a fence does. The first fence of a store needs none.
- The test of the clock stays. Other stores have only that, and earlier builds do not bid.
- It does not cure [a twin that is replaced too](replaced-twin-loses-a-write.md). A bid tells both sides that there is a race, and not who won.

## Limits

The loss can still happen if the leader or the candidate runs a build without bids, as during a rolling upgrade, or if the store fails a second time at the slot: by calling the bid or the record missing though
it is there, or by losing an unsynced bid in a power cut that the fence outlives. A bid that MinIO has on too few drives holds up an election, as such a fence does.
Earlier builds ignore bids, except that one beyond a lost record can hide that rollback from them.

## Leads from the simulator

A trial let any create replace any record or fence, at random. Of 1,500 seeds, with the checks of errors off, five failed, against 143 without bids.
None of the five showed a loss or a wrong answer before it stopped. The trial showed two needless errors that do not depend on bids. Neither has been shown on real processes, and
`--failing-minio` does not draw them, since it replaces only records that their leader has confirmed.

- [A node that had read a slot's loser said `CORRUPT`](corrupt-after-a-slots-loser.md). It is fixed.
- [A node took the store for rolled back](replaced-fence-taken-for-a-rollback.md) once a late record had replaced a fence. Those were the five seeds. It is fixed.

Of 4,000 seeds with `--failing-minio`, one failed: 71002596. Its cause is older than bids: [a new leader's first lease was half as long as it should be](first-lease-too-short-on-minio.md).

## Review

A second developer reviewed the change and checked these.

| Check | Result |
| --- | --- |
| A commit on MinIO, with 50 ms added to each request, median of 40 | 148 ms before, 150 ms after |
| `STEPDOWN` until the successor's first write, five times | 1.27 to 1.40 s before, 1.18 to 1.60 s after |
| A kill until the successor's first write, five times | 1.89 to 2.32 s before, 1.90 to 2.36 s after |
| Six failovers on MinIO between this build and one without bids, with checkpoints | No write was lost, and `verify` of both builds passed. |
| The scenarios of a full store, with bids switched on | They pass, but for two whose trap for the fence catches the bid. |

The times are from a heavily loaded machine. The simulator's check for garbage allows the bids of ended epochs, and nothing else that it did not.

Tests: `tests/scenarios/durability/frozen_leader_test.cc`, `tests/log/bid_test.cc`, `tests/e2e/availability/test_bids.py`, `varve-sim --failing-minio`, and `model/fences.pml` with `-DFREEZES`.
That holds with two failures of the store too, in 28 million states, and fails without the bid, without the look after it, or with the leader's look before its record.
`LateTwin.ThatReplacesAnotherLosesNothingIfTheSlotWasHonoured` is the one that a twin beside its record fails.

[Sealed epochs](../sealed-epochs.md) have since replaced this fix. The same faults are tested in `late_record_test.cc` and `rival_writers_test.cc`, in `tests/scenarios/durability`.
