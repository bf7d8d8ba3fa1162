# Sealed epochs

## The problem

An epoch used to end with a *fence*, which a candidate created in the leader's next slot. So two writers contended for one name, and
create-if-absent was the only judge. MinIO with a failing drive lets a create replace an object, and says "not found" for one that it
cannot read. Each patch bought one more failure: listings around a lapsed lease, a second reading of fences, a twin for each contested
slot, and a bid before each fence. [Two failures at one slot](bugs/replaced-twin-loses-a-write.md) still lost an acknowledged write, and so
did [one unreadable record](bugs/unreadable-last-record.md). `verify` passed in both cases.

The patches also cost availability. A record after a lapse took a twin and two listings, so leases had to stretch on a slow store, and
a stretched lease held up failovers for up to 18 s. A candidate copied up to 4 MiB of records before it could lead.

## Options

| Option | Result |
| --- | --- |
| [Read the slot again after the twin](patches/reread-after-twin.patch) | Cures one of three orders |
| [Give the twin a twin](patches/twin-of-a-twin.patch) | Loses a write at the third failure, and failed 11 scenarios |
| Ballots under names that only one node writes | Needs a listing to find rivals, and MinIO's listings leave out unreadable objects |
| etcd as the log, or as the gate | In a trial on one disk its gets shared the tail of its writes (p99 16 to 31 ms), and stalled for 1 to 8 s when its own leader died |
| Sealed epochs | Chosen. [The models](models.md) hold when any create may replace any object, any number of times. |

[Replication](../docs/replication.md#a-change-of-leader) describes the design. Only an epoch's leader writes its records. A candidate closes that leader's
*gate* by claiming the next number, and only then finds where the log ends. The leader looks at the gate after each record, so either
it sees the claim, or the candidate sees the record. Lamport's splitter picks one winner for each number from plain reads and writes.

The price is that a commit is two requests in a row. [The measurements](cost-of-sealed-epochs.md) are apart.

## What went, and which known issues with it

| Deleted | Cured |
| --- | --- |
| Fences in slots, twins, bids | Both losses |
| The copy of a dead leader's last records | No leader in a store without 4 MiB of room. A campaign needs three small objects. |
| Listings around a lapse, and stretched leases | Failovers of up to 18 s after two stalls |
| The check of fences after an epoch's first record, and that record's deletion | `RECENT` refused behind an epoch's first record |
| A second way to confirm records, for nodes that may not lead. They now run the same campaign, and leave the epoch vacant. | No follower is ever ahead of its leader |
| The floor in a root. Nothing can come to stand in a collected slot, so a missing slot below the newest cut is simply collected. | |
| The search for the fence that collection had to spare | |
| Leases, for nodes whose reads never used them | |

## What the first design missed

**Roots had two writers too.** A deposed leader's late root could replace the one that its successor had deleted by, and then the newest root named a
collected manifest. One folder of roots for each epoch would give each name one writer, but every search would then walk the epochs, and old stores
would need both searches. Instead a writer looks at its gate between finding one number and writing the next, so an earlier leader contends for one
number at most. A new leader writes its first root twice, and only the second is *settled* and allows deletes.

A model-made review of the design, before any code ran, found four more holes there, each now a variant of `roots.pml`. A writer contends with its own create that timed
out. A candidate must write no root before its start is confirmed. A root that is built on must be durable. And a search must not end on a get's "not found".
It also found that one false "not found" in a follower's replay made `RECENT` serve data of any age.

**A follower may not confirm records by a look of its own,** though the record would be safe. It could then acknowledge a write that the leader's next `LATEST` read lacks.

**A start is only a proposal.** A later winner that finds it absent passes it over, so readers trace the newest start backwards, and nothing acts on a
start before a record confirms it. For the same reason a push confirms only slots of its own epoch.

**The listing comes before the claim,** where the plan had it at the seal. A slow listing between claim and start makes rivals give up on the candidate, and a
store that has lost a record would use up numbers. The listing is only a second opinion on `Exists`, and the claim follows it within a request.

**A lost claim opened the gate again.** The store is assumed to keep its objects, but 0.2.0 survived the loss of a fence, and here a paused leader
woke and led beside its successor for good. So a look also asks for the next door, side by side, if none has for half a lease. That covers every pause
that the leader's clock counts, for two more requests a second. Asking every time would double the looks.

## Availability was the hard part

Safety held in every sweep of the simulator from the first. Every failure was a wait.

| Tried | What happened | Kept |
| --- | --- | --- |
| Count a record as in flight until its look returns | A slow store carried half the writes, and seven overload scenarios failed | Four creates in flight, and four more records waiting for looks |
| Claim as soon as the log has stood still for a lease | A fence used to lose the race to a record that the same stall had held. A claim always deposes. | The candidate first *knocks*: it has a harmless create answered, and looks at the log again |
| All losers of the splitter wait | With every create replacing, often nobody wins: 27 of 1,000 seeds failed | |
| A candidate whose claim was overwritten takes the next number at once | It deposed rivals that had won, and then waited out their lease: 14 of 20,000 | It waits twice its own campaign's time for the rival's start |
| Double the wait for a rival with each unused number | Quick collisions made later waits long | Double only for campaigns that were seen to stand still |
| A leader that gave up waits like any rival | After 17 epochs with no record, it waited 7 s and more for itself: 1 seed in 100,000 | The wait does not double for a node's own epoch |
| Every candidate has at least 1 s | With a short lease, one that died cost far more than a leader that died | The first has only a lease |
| A lease runs from its own record | A dead leader's late record cost a second lease, as before | It runs from the record that it confirms. Leases then lapse once a commit takes about a third of one, and reads use looks. |
| A late record never restarts the wait | Near nodes deposed a distant leader that they could not reach | Only after a long gap, from a leader that is silent, and it still earns a heartbeat |
| A get and a look for each step of a search for roots | Twice the requests | Looks only, and one get |
| End that search by checking the next number again | At 700 ms a request and a root a second, a node chased roots for ever | Only the milestone is checked last |
| A leader in a full store waits for slow nodes before it writes a root | Leaders that died young left no root, and candidates used up the last room: no leader, in 1 of 6 seeds | It writes the root at once, and only the deletes wait |
| A new leader replies once its first batch is applied | With tiny records on a slow store that took seconds, and the lead went round: 1 seed in 1,000 | It replies from its first record |

## Sweeps

None lost a write, and none passed whole.

| Commit | 100,000 seeds from | Failed | Wrong answers among them |
| --- | --- | --- | --- |
| Just before b1e0cc0 | 4000000 | 12 | Two dates were [18 ms too new](bugs/drift-hides-a-short-freeze.md). Fixed. |
| 937c56c | 8000000 | 9 | One date was 195 ms too new, and one [too old](dates-and-ages.md#wrong-guesses). Fixed. |
| ca536f7 | 9000000 | 9 | None |
| 41399163 | Ten runs of 10,000, from 200000000, 200010000 and so on | 5 | Perhaps one age: see below |

At 41399163, with quick failovers and deputies, no election was slow. None of its five failures has been traced.

| Seed | What happened |
| --- | --- |
| 200052583 | Every clock had been stepped by 18.7 s. A read at `-1us` on the leader gave a stepped timestamp, later than the checker thinks that the clock could have been. The check of its age in true time passed. The fault may be the product's or the checker's. |
| 200065856, 200077986 | An age got `LAGGING` while its node's watch on the store was unanswered. |
| 200010060, 200019302 | A write got `OVERLOADED`. |

At ca536f7, ages got `ERR` in 9014129, 9030238, 9079161 and 9085756, and `LAGGING` in 9077814 and 9094803. Five were [traced and fixed](bugs/ages-wait-for-evidence.md) later,
and 9077814 was a slow election. Elections outlasted the checker's allowance in 9026011, 9030681 and 9033951. In the last of those, two claims replaced each other, one
candidate was killed, and the others waited a lease for it. The first two were not traced.

## Limits

- A false "absent" from `Exists` loses data in any design. [It is taken from the request that the store is least able to get wrong](proof-of-absence.md).
- If something between Varve and the store repeats a claim, and the store lets it replace a rival's, two candidates can win one number.
- MinIO shows an object before it syncs it. One power cut within a campaign is handled. Two can leave a start that names a missing record.
- A full MinIO answers no create, so a candidate there deletes by a root that it could not make durable.
- Claims, doors and starts stay for good: three small objects for each epoch, where one fence stayed before. A full store of 64 MiB had no leader after 1,281 handovers, where
  0.2.0 passed 2,500. Out of inodes, it lasted 41 failovers against 84. Doors of started epochs could be collected, if the model allows it.
- A failover still waited for `lease` of silence, until [ballots](quick-failover.md), which also deal with the slow elections above.
