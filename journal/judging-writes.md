# Judging writes

## The problem

Conditions must be judged in one place, in commit order. But 85% of the main job's writes need their
key's current state, and with 40 million rows most of those keys are in no cache. If the leader looks
them all up, its one sequencing thread does about 21,000 cold reads a second, and adding nodes does not
help.

## Options

Compared on paper; the last was built.

1. **The leader looks up every key** on other threads, and then rechecks. Simple, but every cold read
   and its cache traffic lands on one node.
2. **The receiving node judges**, and the leader only orders. This is the third failure: a node cannot
   see a delete that is in flight.
3. **The receiving node gathers evidence**: each key's state as of its applied timestamp. The leader
   replaces that with any row written since, which is in flight or in ingest, and judges. The evidence
   is committed state, so the result is what the leader's own lookup would give.

Evidence is useless if it predates the leader's checkpoint, since the rows in between are no longer in
memory. Bouncing such a write back to its origin looked simplest, until pipelines were considered: every
later write of that connection would have to bounce too, with a record of what bounced. Instead the
leader parks that one connection and runs the same `Gather` itself. An origin that cannot reach the
store uses the same path, by sending no evidence.

## Exactly once

Each link carries all of its origin's undecided writes in order of sequence, so the leader needs one
number for each origin to drop repeats. A write names its epoch, and the origin sends it to another
only after applying the fence. No state about writes has to survive a change of leader.

## Tokens are rows

The first sketch kept tokens in the manifest. A client library that puts a token on every write makes
that 25,000 a second for 60 s: 1.5 million entries, read by every node at every pickup. As rows in a
second key space they use ingest, tables, filters and the evidence path unchanged, and expire by
dropping tables. They are kept for 105 s, not 60: a copy sent at second 60 may sit through a 5 s pause
and a 40 s upload before it is judged.

## Increments

`INCR` as read, compute and conditional write has one winner for each round trip to the store, and can
starve a slow client past its deadline. So the leader does the addition, and evidence carries a value
when it is an integer.
