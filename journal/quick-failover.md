# A failover with no lease to wait out

## The problem

Since [sealed epochs](sealed-epochs.md), no promise rests on the wait before an election, unless the old leader's records state a lease. Yet every
failover still sat out 1 s. A leader that ran 4% of the time was never replaced, and an S3 store with a long tail replaced good ones.
The difficulty is that any claim deposes the leader. Simply shortening the wait would let one cut-off follower, or one slow `fsync`, do that.

The roofline after a crash is the kernel's closing of the links, one new link to each peer (three round trips), the campaign (three creates and
about six reads in a row), the first record, and the follower's new link. In a directory that is 20 to 30 ms. A silence adds the time that it takes to be sure of one.

## Results

On an idle 32-core virtual machine, the commit before these changes and 0427560 ran alternately, three times each. Other work landed between the two. The idle rows
are the medians of 4 or 5 failovers in each run, from `bench/failover.py`, with four such clusters running at once. The peak is `varve bench harrowgate --rows 1000000 --documents 2000 --length 5s --fault ...`.

| From the signal to the next write, ms | Before | After | Target |
| --- | --- | --- | --- |
| `kill -9`, 3 idle nodes | 936, 940, 944 | 40, 42, 42 (worst 48) | 100 |
| A pause, 3 idle nodes | 959, 913, 918 | 264, 275, 275 (worst 330) | 350 |
| `kill -9`, 16 idle nodes | 1,031, 966, 1,033 | 226, 343, 309 | 100, missed |
| A pause, 16 idle nodes | 1,025, 1,047, 1,015 | 566, 551, 536 | 350, missed |
| `kill -9` at the peak | 1,280, 1,310, 1,220 | 470, 500, 520 | 250, missed |
| A pause at the peak | 1,270, 1,310, 1,280 | 830, 790, 800 | 500, missed |

Sixteen nodes cost 250 ms more than three, which the simulator does not show, since its links cost no CPU. On a busy machine a failover of 16 nodes took 15 to 21 ballots where one was meant to,
and each is 15 TLS handshakes. The first question arrives too late to hold the others back, and each later ballot put off the earlier ones' claims. Afterwards the stagger went from 2 to 8 ms a node, the
holding back from 100 to 200 ms, and the first node by name no longer yields. **None of that was timed on an idle machine.** On a very busy one there were still 11 to 24 ballots.
The next thing to try is to need no handshake: a standing link between each follower and one agreed heir.

| Single runs on a busy machine, with 3 nodes | Before | After |
| --- | --- | --- |
| `failover.py tail`: 3 minutes on a 20 ms S3 store, with 1% of requests 1 to 3 s late and 1% answered 500 | 5 changes of leader; a write's p99.9 1,754 ms, and the longest 3,092 | None; 217 and 256 ms |
| The same with stalls of only 1 s | No change; 1,056 and 1,110 ms | No change; 233 and 324 ms |
| `failover.py starve`: the leader runs for 4% of each 0.1, 0.2 or 0.5 s | Not run | Replaced after 3.9, 2.6 and 0.5 s |

No write failed in any of those runs. Ballots make the failovers quick, and hedging alone bears on the tail.

## The design

A follower stands only on a second opinion. [Sealed epochs](sealed-epochs.md#a-change-of-leader) has the rule. The store's opinion, after a lease, is the old
way, and stays because one node must be enough to serve. The peers' opinion, a *ballot*, is new. It is Raft's pre-vote with three changes:

- **The leader is asked too, and has a veto.** So a stall of the store, in which the leader stops replying to probes, deposes nobody. Nor does a pause of the
  whole machine, since the leader gets twice as long to answer as the majority took.
- **The same question replaces a dead candidate.** Nobody knows whose a claim is, so any node that is in a campaign has the veto.
- **It is only advice.** Nobody records a vote. A node that is asked holds back for 200 ms, and of two that ask at once the first by name goes on. A race that remains is settled by the claim.

Safety is untouched, so the models are too: their candidates already stand at any moment.

| Option | Verdict |
| --- | --- |
| A shorter lease | The log of a good leader stands still for a quarter of it, and for as long as any create. [400 ms worked](failover.md#a-short-lease) only on an idle machine with a directory. |
| Stand as soon as the link closes | A firewall that rejects one follower would depose the leader. |
| Ballots in place of complaints too | On paper: "a node is content while its leader serves most nodes, and stands when most answer it and are not". It is stable, and half the code. But nodes that have never reached the leader cannot find each other, as when the first node advertises a wrong address. And members that have left count against a majority for 10 minutes, where a complaint proves that its writer is alive. Both would weaken the promise of 10 s. Not built. |
| Followers judge a slow leader by their waits | On paper. A full link or a slow follower looks the same. |
| **A leader times its own 20 ms sleeps,** and asks a follower whether it does better | Chosen. It adds 15% to the simulator's events. |

So the code grew, by about 450 lines. What went: the doubling of every node's wait by the campaigns that it had watched, the least time of 1 s for a rival,
the exception for a leader that waits for itself, and the winner's wait for its collection.

## Wrong guesses

| Tried | What happened | Now |
| --- | --- | --- |
| A majority of the leader's last list of members | A cut-off leader's list shrinks to its own side. Two nodes of five then outvoted a distant leader, again and again. | All members of the last 10 minutes count, and only a node that has met the last leader asks. |
| Any new record is a sign of life | A leader that stopped between a create and its push got a second wait: 514 ms | Only a confirmed record is |
| Followers that agreed went on waiting for a push | 70 ms more | They poll the store |
| A node's wait doubles with each of its claims | Claims that a full store had refused cost a second lease | Only numbers that were taken count |
| A restarted leader, or a node that knows no members, need not wait | It worked, and made a cold start up to 1 s quicker. But two scenarios of the clock turned out to depend on that second, and it is no failover. | Not kept |
| The look for a lost claim's door every half lease | That assumed a lease of silence before any takeover | Every 125 ms, unless the leader takes leases |

Three guards are for loaded machines, and only scenarios show that they work. Followers allow twice the longest recent silence. A node that has lately waited for a core itself allows a whole
lease. At first only a node that was starved just then did, and under TSan at a load of 240 the lead still moved in calm tests. That run was not repeated. And the successor of a silent leader gets a whole lease at first, or one huge command could bring down each leader in turn.

## Hedging

The S3 client sent one copy of a slow request. With 1% of requests stalled, one in 10,000 stalls twice, and the log makes 600 requests a second.
Now a new copy replaces the last each time that the wait doubles. In a model of the timer alone, on 150,000 requests with a median of 20 ms and 1% of them 1 to 3 s late:

| Requests over 0.9 s, in 100,000 | The others' p99 is 60 ms | It is 200 ms |
| --- | --- | --- |
| One copy | 11 | 151 |
| One copy, and a stall counts as twice the patience at most | 11 | 173 |
| Repeated copies alone | 0 | 172 |
| Both | 0 | 193 |
| And ten spare copies for requests that have waited four patiences | 0 | 53 |
| **The same, for two patiences** | 0 | 8 |
| Copies may add 20% to the load, not 5% | 0 | 0 |

In the second column ordinary slow requests use up the 5%. The last row was not chosen, since copies of large records would take that share of a narrow link.
The limit on a stall's weight gains nothing here. It is kept for a stall that no copy overtakes, which used to raise the patience to seconds.

`--store-tail` adds its delays outside the S3 client, so it now draws one for each copy that the client would send. That is a model, and no evidence. The figures above come from the real client and the blob server.

## Slow elections in the simulator

About 3 seeds in 100,000 failed on a slow election, which is too rare to work by. [A patch](patches/sim-leaderless-gaps.patch) prints each run's longest time without a leader that the checker would not excuse, whether or not a
client suffered. It flags about 30 times as many. Their number did not fall, but the gaps became short.

| Build | Seeds | Over the allowance | The worst, by |
| --- | --- | --- | --- |
| Before | 4,000 | 4 | 4.7 s |
| Ballots, as they changed | 19,000 | 20 | 1.2 s, and then 0.3 |

| Seed at ca536f7 | Cause | Cure |
| --- | --- | --- |
| 9026011 | In a full store each winner waited 10 s for a delete that hung, and its rivals' waits doubled | It waits a heartbeat at most, and only a node that has cut a rival short waits longer |
| 9030681 | Probably the least time of 1 s for a rival, with a lease of 178 ms | That time is gone |
| 9033951 | A lease for a dead candidate | A ballot |

Any change moves a seed's random draws, so those seeds passing shows nothing. The scenarios in `ballots_test.cc` do.

A sweep also found an old fault in the choice of a successor. The one node that most reached had led 50 s before, so six others were guessed at first, for 1.8 s each. A turn now counts against such a node for only 5 s.

## Limits

- With trusted clocks a failover still waits for the lease.
- Without a majority, a silent leader costs a lease, and a killed one half of it. That includes every cluster of two, and for 10 minutes one in which half of the members have vanished without refusing links.
- A node that has just started waits a lease from when it reaches the end of the log, however long that has stood still. The one gap of 1.2 s above looks like that.
- A pause of the leader of 0.2 to 0.3 s now costs a change of leader, where it took 1 s. Raise `lease` to ride out longer ones. No rule can spare such a pause and still replace a frozen leader as soon, since until the pause ends the two send the same messages.
- A live leader whose port refuses most nodes is replaced with no silence. If the store also loses that claim, the leader can go on for up to 125 ms, until it looks for the door. The guarantees assume that the store keeps its objects.
- A starved leader does not hand over to a node that has led in the last minute.
