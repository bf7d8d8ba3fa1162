# Deputies: fresh reads that wait for neither the store nor a clock

## The problem

With no trusted clock, a fresh read must ask something that every successor of the leader must touch. By default that is the store, so on a
20 ms store no `LATEST` read takes under 20 ms, and the main job's limit is 5. A stall of the store also stops all fresh reads.

If one new node is to take over alone, the store is the only such thing. So fast reads cost something else: the successor must touch some *nodes*.
That is why deputies are a setting, and off by default.

The roofline for a follower's read is two trips in a row, to the leader and from there to the slowest deputy. That is about 0.1 ms on loopback
with idle cores, and 0.5 to 2 ms between zones.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who must vouch | A majority of the panel, or all | **All.** A candidate then needs any one of three, not two. The store already covers for a slow member, which is what a majority would buy. |
| Where the log names them | In the cluster's state, or in each record's header | **The header,** at about 100 bytes a record, and one with none. A candidate must know the panel of records that it cannot apply yet, and a state may be split over several. |
| Which panels a candidate dismisses | The last confirmed one and every later one, or only the last | **Only the last.** The leader drops a panel before it sends the record that names another, as it drops a lease before a handover. A change then costs two requests' time at the store's speed, but the old deputy was slow or gone anyway. |
| What a dismissal ends | An epoch, or a panel | **A panel.** A candidate may dismiss and never claim, and a power cut may take its claim. A promise about the epoch would then leave the leader without deputies for good. Now it names the same ones anew. |
| When to dismiss | After the claim, or before it too | **Both.** Only the second is needed for safety. But with the whole panel gone, claims would pile up for as long as the operator takes, and they are never deleted. |
| Who holds a seat | A name, a disk, or a process | **A process.** Its promise then needs no sync, since no later process vouches in its place. A disk is needed only to show that it is dead. |
| Who asks the deputies | Each follower, beside its question to the leader, or the leader | **The leader.** The other saves a trip, but triples the messages, which are most of what a proof costs. We did not build it. |
| How `takeover` speaks | An object that nodes poll, or a campaign of its own | **A campaign,** which leaves the epoch vacant, as a node that may not lead does. It needs no new kind of object. |
| A refusal | Deposes the leader, or sends it to the store | **To the store.** Only the gate says whether a claim followed. |

## A copied disk

A restart of everything must need nobody. So a process that finds a member's ledger, and can lock it, must go ahead with no message from anyone.

- A copy of the *file* is told apart: an entry holds the file's inode and time of birth.
- An image made *before* the member started lacks its entry. That is why the ledger lists processes, and is not an id with a counter: two clones of one
  image would count up alike, and each could speak for the other.
- An image made *while it runs* cannot be told apart. Take one history in which the machine reboots, and another in which it is cut off and its image boots elsewhere.
  The new process reads the same bytes in both, and hears nothing in either. It must go ahead in the first, so it does in the second. A boot id differs in both, and a
  machine's serial number would refuse a volume that was rightly moved. We took that for a proof, but [it can go ahead after a wait](bugs/image-of-a-live-disk.md).
  A volume that is detached by force from a running machine is the same case, as a review pointed out. A network file system may give a lock away, so it is refused.

## What the look did besides

| It also | With deputies |
| --- | --- |
| Ran beside the reading of the store's id (O4) | That stays. On Amazon the id is read beside the create, so a commit takes one request's time. On other S3 servers it is read after it, so there **deputies make commits no faster.** |
| Brought the store's date, which shows a freeze of the whole cluster to a read by age | Such a read has its own node ask the store. With the leader's stale date, a planted bug answers `-10s` with a state that is over a minute old. |
| Told the leader of any claim | It still looks twice a second, though no proof rests on that. |
| Kept a leader answering its followers only while the store answered | A vouch does too, and the leader no longer steps down in a stall while it has one. |

## The model

`model/deputies.pml` holds with one candidate (3.5 million states) and with two (10.4 million). Sixteen variants fail without a rule or an assumption.

Its first version held too, and for no good reason. An inline's argument was evaluated after the step that changed it, so no two records ever named the same panel, and no
commit was ever vouched for. The goal `COMMIT_BEHIND_CLOSED_GATE` was not reached, and one variant did not fail. That is what they are for.

## The simulator

Its checker holds that a fit node takes over within a lease or so. With deputies that is false by design, if the node reaches no member. We left the checker alone, and
limited the faults instead: see [the simulation](simulation.md#what-a-seed-draws). So sweeps cover a panel that is unreachable only for 50 ms, or gone for good. One that is cut off
and still serving is covered by the model and by scenarios. Where every node has a seat, the faults are as in any other seed.

Those limits are gone now. The checker works out from the records sent and the faults when a node reached no member of the last panel, and only then does not expect it to take over.
It does not ask the node, which would let a candidate that gives up too soon excuse itself.

## Measurements

In simulated time, on a 20 ms store, `Vouching` bounds a fresh read at 5 ms with deputies, and finds at least 20 without. A commit takes under 30 ms, which is one request.

One small real run, on a machine so busy that the generator's own p99 delay was 4 ms: 4 nodes, 7,000 reads a second, a directory delayed by 20 ms, disk caches and two
deputies. `LATEST` took 1.5 ms at the median and 12 at p99, and a write 31 at the median. **The peak has not been measured with deputies,** so it is not known whether it is held.

## Checks

| Run | Result |
| --- | --- |
| `varve-sim --deputies --first 12000000 --count 6000`, before ballots were added | All passed |
| `tests/faults/run --deputies 2 --nodes 5`, seed 998748, on a directory | All 27 checks held, over 21 faults and 13 epochs |
| `tests/audit/run --deputies 2`, seed 385754, on a directory | **Three checks failed:** `leaderless-refuses`, `readiness` and `stopped-store-refuses-writes` |

The samples of all three are from the scene in which the store stops. The audit expects every node to refuse `LATEST` then, and with deputies they serve it, as they are meant to.
The third is one `GETDEL` that found nothing to delete. The audit has yet to learn this mode's promise, so it cannot pass in it. No other check failed.

It has since learnt it. The store is stopped for 30 s longer, and the three checks begin when the panel has lapsed. That found [a bug](bugs/dismissed-leader-understates-lag.md).
Seed 856752 then failed, because the three nodes that one scene keeps away were the whole panel, and the rest rightly waited. The third now goes once another node leads.

## Wrong guesses

- An age asked for the store's date by the arrival of the newest read *that needs a probe*. With a host clock an age needs none, so it waited for ever. 20 of 871 seeds failed.
- A deputy that had been silent for 0.3 s was no longer asked. In a stall of the store, each look then hung there, and a deputy that came back ended none of them.
- An entry was written once. But a cache directory may be emptied under a running node, as the fault run does, and a restart of everything would then have needed an operator.
