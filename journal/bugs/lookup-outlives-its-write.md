# The leader's lookup outlives the write, which gets UNKNOWN

State: fixed

Cost: none

**Found by** the simulator, at seed 9320476 of commit d52d0aa.

**How it showed.** A conditional write got `UNKNOWN` from a leader whose log was moving. The first guess, that the store had just filled, was wrong.

**Cause.** Each of the leader's lookups took 1.1 s, and a checkpoint made its result stale, so the write was looked up again. A commit that is set
aside for a lookup was not held to its deadline. Its refusal came 1 s late, when the client had already been told `UNKNOWN`. One slow lookup for a
write that arrives late does the same, with the default settings.

**Fix.** A connection's lookups stop at the deadline of its first commit. That one is refused in time, with `OVERLOADED`, and the others are judged
or set aside again.

**Test.** `LeadersLookup.EndsAtTheWritesDeadline`.
