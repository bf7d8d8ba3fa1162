# Latches: proof from objects that are present

## The problem

[Sealed epochs](sealed-epochs.md) rest on three absences. The gate is open if the next claim is absent. The log ends where a record is absent.
And a candidate has won if a door and the earlier starts are absent. [We took a `HEAD` for proof](proof-of-absence.md) after one set of trials, and wrote
that into the simulator's store, which therefore could never show it to be false. [It is false](bugs/false-miss-loses-writes.md).

MinIO's source says why. `getObjectFileInfo` turns "too few drives agree" into "not found" on purpose, and `objectQuorumFromMeta` needs only half of the
drives, rounded down, to say so. A `HEAD`, a get, a listing, the check of a create-if-absent and a delete all go through that. But it gives an object only
if most drives agree on it, and it acknowledges a write only once most have it. So a 200 is never stale.

## Options

| Option | Verdict |
| --- | --- |
| Ask again, list, or look for an object that must exist | The drives stay away for minutes, and all requests are wrong together. With five drives the listing missed all 50 records. |
| Believe a 404 only while MinIO reports every drive online | Not built. The report is cached, it needs an administrator's permission, and read errors hide objects on drives that are online. Any one failed drive would also stop all writes. |
| Refuse MinIO with several drives | It turns away those who followed the manual. |
| A gate that is open while an object exists, and is closed by a delete | Not built, since MinIO looks an object up before it deletes it. Two trials later agreed: it answered "deleted" for 20 of 20 hidden objects, and kept them all. |
| `If-Match` on an overwrite | Not tried. The check is the same lookup. |
| Write the mark beside the record, and keep a commit at two requests | If only the mark lands, no end of the log can ever be proved. |
| Write the mark beside the look at the gate | The model's `L12_MARK_BEFORE_LOOK` loses a write. |
| One mark for the whole epoch | An overwrite that is cut short can leave neither version readable, and it would be the only evidence. Its writes would also queue. |
| A new mark for every record | Three writes and two deletes for each record, where reuse takes two and one. |
| **Objects that are made beforehand, overwritten before the event, and must be read** | Chosen. |

## Why it has this shape

**A write that was sent twice can land twice,** and a late copy of an old value lowers a latch. Sending only once would mean no hedging, and a new
connection for each request. So the store says instead whether it sent several copies, libcurl's own resend included, and such a latch is never used again.

**An overwrite can destroy its object.** So each latch is raised only after some other object has been written that makes it needless: the record for a mark,
the pledged start for a pledge, and the entrant for a turnstile. A gate is simply raised again.

**Claims could not be mended.** The door of number *n* + 2 would have to be made by the winner of *n* + 1, who may not exist. So each start brings the rounds
that choose its successor, and claims only keep rivals apart, and keep 0.3.0's nodes in step during an upgrade. The fields are optional, so the format stays 3.

**The rounds are finite.** We think that they must be. Let any read miss, let writes land late, and take a protocol that reuses its objects. Stop one candidate just
before it writes each of the objects that existed at first. Let another win, and acknowledge a write. Now land the stopped writes, and hide every newer object.
The store looks exactly as it would had nobody won. A protocol that goes on from there loses the write, and one that does not has run out. That is an
argument, and no checked proof. The same one shows that nothing survives a proxy which repeats old writes *and* a store which hides the newer objects.

Eight rounds cost 16 small objects for each epoch. The first version left each failed step to the follower's next poll, and gave up at a rival's claim.
Seed 2013 of the first 3,000 then used all eight, after minutes in which requests kept failing. Now a step is tried eight times at once, and a candidate
that holds a round finishes it. With no claims at all, four rivals on a store that failed 15% of requests used up the rounds in 24 of 500 runs of the first version.

**Only stores that are known to miss get latches:** S3 servers other than Amazon's. A directory would pay a second sync for each commit, and Amazon would bill a second create.
On those, each look now asks for the next door as well as the claim.

## What the simulator found in the first version

Its store now hides any object from every kind of request, and lets a create replace it.

| Seeds | Fault | Cure |
| --- | --- | --- |
| 1 of 3,000 | A stale `RECENT`, on a node that saw none of the log and took the cluster for new | Before the first start, the first turnstile is the proof. |
| 10 of 2,000 | A node took its leader's hidden record for a sign of a copied store, and exited | That too needs a proved end of the log. |
| 4 of 1,000 | A hidden start was taken for a rollback | Only a start that names the noted epoch, or an earlier one, is evidence. |
| A scenario | On a store 0.75 s away, a starting node gave up on the leader's new record after 2 s, for ever | It waits twice as long after that. |

## Cost

On MinIO a commit is three requests in a row, where it was two, and an election takes four or five more. [Measured figures](cost-of-present-proof.md).
An epoch that began while some drives were away can need them, or the others, to end: see [the bug](bugs/false-miss-loses-writes.md).

## In detail, at commit dd5d5e05

### Latches

MinIO says "not found" of objects that it has, while some of its drives or servers are away. But without versioning it never gives old bytes. So on any S3 server but Amazon's,
Varve proves that something has not happened by reading a *latch*: a small object that holds zero until whoever does the thing overwrites it. A node that cannot read a latch waits, and logs its name.

| Latch | Raised by | Found down, it proves that |
| --- | --- | --- |
| The gate, which a look reads in the door's place | A candidate, after its claim | Nobody has taken over |
| The next slot's *mark*, which each record names | The leader, between that slot's record and its reading of the gate's latch | The log ends here |
| The turnstiles and pledges of eight *rounds*, which each start names | A candidate, before its start | No other start has been chosen |

A record whose upload was cut short may be locked or unreadable. Nobody waits for it if its mark is down.

A commit there takes three requests in a row, with the look for the claim beside the mark, and an election four or five more than elsewhere. No node follows or succeeds an epoch that has no latches, until an operator has ended it.

If the store has truly lost the log's last records or their latches, or eight elections in a row were cut short, nobody can lead. Make sure that **every drive and server
of the store is there**, and run `varve takeover --store URL --store-is-whole`. It ends the log where the store shows it to end, and gives up any write beyond.
