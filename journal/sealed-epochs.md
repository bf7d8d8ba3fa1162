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

[A change of leader](#a-change-of-leader) describes the design. Only an epoch's leader writes its records. A candidate closes that leader's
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

## In detail, at commit dd5d5e05

### The gate

Epochs are numbered, and only epoch *n*'s leader writes its records. A node that wants to take over first creates the
*claim* of number *n* + 1, which closes that leader's *gate*. Only then does it find where the log ends. The leader does the
reverse: it makes a record durable, looks at the gate, and only then acknowledges. So one always sees the other.

```
leader      write 7 ── look: open ── OK          write 8 ─────────────── look: closed ── steps down
candidate                                  claim ── finds 7, and no 8 ── start: "epoch n ends at 7"
```

Record 8 may land at any time, and nobody reads past the start. Had it landed sooner, the candidate would have kept it. Either way
the node that took the write learns from the log what became of it. No clock is involved, and it does no harm if the store lets a create replace an object.

A look asks for the claim and for that number's door, side by side, so one lost object opens no gate. Each is a `stat` in a directory, and a `HEAD` on S3.

### A change of leader

The log always waits for one node: its leader, a named successor, or a candidate. Any claim deposes that node, so a follower
stands only on a second opinion that it has failed (F12).

| Whose | Asked for | It stands if |
| --- | --- | --- |
| Its peers' | When its link to the leader closes, or after a quarter of `lease` (at least 250 ms) with no reply and no confirmed record | Most nodes have lost the leader too, and the leader refuses the link or does not answer in 50 ms |
| The store's | When the log has stood still for `lease`, though a leader writes at least four records in one | The store answers a harmless create, and the log still has not moved |

A node that is asked leaves the claim to the one that asked. "Most nodes" counts the members of the last 10 minutes, less those that have left and refuse the link.
A node that refuses the link counts as agreeing after half a lease, unless no other follower agrees, or the leader has written since the link was lost.
After a silence that ended well, a follower allows twice its length for a while, and one that has itself waited 60 ms for a core in the last 5 s allows the whole lease.
So a loaded machine is given more time. While the store fails some of its own attempts without being down, a node that has peers to ask waits for the store's opinion until a lease after the last of them, and at most 5 s. Nobody stands before a stated lease is over.

A campaign then takes these steps:

| Step | Why |
| --- | --- |
| 1. It lists the log from its end on, unless a mark has proved that end. | The listing may show a record that the store would not give. |
| 2. It creates the next number's claim, with a random value, and never sends that again. | This closes the gate. |
| 3. It finds the number's *door* absent, writes it, and reads its own claim back. | At most one candidate gets through, even if claims replace each other. |
| 4. Meanwhile it makes sure where the log ends, and that all before that is durable. | The old leader can acknowledge nothing beyond. |
| 5. It waits out any lease that the last records state. | A leader with a trusted clock may be serving reads by it. Others state none. |
| 6. With latches, it wins a round. If an earlier round chose a rival's start, it writes that one, and goes back to step 4. | The store may hide a rival's claim, door and start. |
| 7. It writes the epoch's *start*, which names that end, and looks at its own gate. | A later candidate that found no start would pass this epoch over. |

Nodes follow the winner once they have read its first record, and send it their undecided writes. A candidate that dies is replaced
as a leader is. A node waits longer while its own creates are slow, and twice as long for each rival that it has cut short, or, with latches, for each claim in a row from the third on. A node that may not lead takes these steps only to confirm a dead leader's last records, and leaves the epoch vacant.

A leader sends no more records while one is overdue, by a sixteenth of the lease and twice the store's usual time, or by up to four times that while the store takes its others. So one
that gets no replies from the store is replaced after a lease.

| The store's creates take | Then |
| --- | --- |
| Over a quarter of `lease`, but under `lease` or 1 s | Followers ask each other after `lease`, or a little over two creates if that is longer, and ask the store after four. Reads wait for a look, even with trusted clocks. |
| Longer still | The leader does not answer its followers, and [yields](failover.md#a-leader-that-serves-too-few) to a node whose requests are quicker. Without deputies, fresh reads wait for its next record. If there is no such node, its log says so every 10 s. Send it `CONFIG SET lease` with the value that it suggests. |

On any S3 server but Amazon's, a create is two requests. The times above are then those of both together, and the limit of 1 s is 2 s.
The mark is raised beside the second.

`STEPDOWN` and SIGTERM skip the wait: the leader gives up its lease, and names a successor in its last
record: the follower that is furthest along the log, unless `STEPDOWN` names one. The others leave it the
election for a lease, or about nine of the store's requests if that is longer, and the old leader longer still. A node whose last reading
of the store failed, or has hung for 3 s, is passed over. A leader also hands over
when its checkpoints have made no progress for 20 s, or when for some seconds it has run less than a third of the time and a follower is not so starved.

### One store for all

| When | Then |
| --- | --- |
| The store is emptied, or `init` or `restore` puts another cluster in its place | Its nodes acknowledge no write that arrives after that, and exit with `CORRUPT` within about a second. They read the object `cluster` back beside each create, before each root and delete, and once a second. |
| A node starts on a copy of the store | It asks the leader that the copy names to write a record, does not find that in the copy, and exits. If that leader cannot be reached, it exits after a lease, since the log says where the store was. `varve takeover --store-has-moved` accepts the copy, and is needed even if that is at the original's path. An image of a local disk is told apart only on a machine of another name, outside containers, and if a node has led since the last `takeover`. A copy of a stopped cluster is refused too, and so is one of a store that has never had a leader: `init`, `restore` and `takeover` record the place as a leader does. Clone a cluster with `backup` and `restore`. |
| A node starts on a store that has lost its last records, was rolled back, or is an old copy | If its `--cache-dir`, or `reached/` in the store, names a later record, it exits with `CORRUPT`. Nor does a running node or `takeover` end the log short of `reached/`, or of a copy's marks. To accept the loss, stop all nodes, and delete `reached/`, each node's file `confirmed`, and `latches/` in a copy that has left MinIO. That file trails the log by up to 100 ms. `reached/` trails by about a second, and stands still in a full store. |
| A record vanishes from the middle of a running leader's log | The leader finds that by listing the log, once a second, or up to 30 s apart if listings are slow. It makes a checkpoint, after which nothing is lost. If that takes over about 10 s, or the newest root has gone too, it exits with `CORRUPT`. |
| The store lets creates replace objects | Nothing is lost. Records and starts have one writer each. A new leader writes its first root twice, and deletes only by the second, which no earlier leader can name. |
| The store misses an object that exists | Nothing is lost. A node that needs it waits, and logs its name. |

On S3 servers other than Amazon's, a missing id or record ends no node, since it may come back. The node writes nothing, logs the name, and waits.
