# A follower that was behind idled between failed reads of the log

State: fixed

Cost: While its reads of the log fail, a follower tries up to 20 times a second, as often as it polls a sound store. It was 2 to 4 times.

**Found by** sweeps of the simulator: seeds 31103643, 40018945, 40096462 and 50014983, which all fail at 64de7b3. No data was lost, and no answer was wrong.

**How it showed.** While many requests to the store failed, a follower answered `LAGGING` or `UNKNOWN` for far longer than they made necessary.
In 50014983 it took 16 s to get past its new leader's fence, and for nearly all of that time it had no request under way.

**Cause.** A look at the log takes three requests, or about eight at a fence, and starts over if any of them fails. The pause between looks grew to 500 ms,
and shrank only once a whole look had succeeded. The first guesses were a full store, and [a false history](troubles-noted-too-short.md).

**Fix.** A look that the store did not answer is tried again within 50 ms of its start. The longer pause stays for a damaged log, a full ingest and a failed try to take over.
Repeating only the request that failed was not tried: the S3 client does so already, and the search for roots has many other callers.

Any change of a pause gives a seed another course, so each was run with the fix switched on only from the trouble onwards. All four pass. The follower's last failed look
is then at 188.4 s instead of 204.1 s in 50014983, and at 4.4 s instead of 10.4 s in 31103643.

**Test.** `FailedReads.DoNotKeepAFollowerFromItsNewLeaderForLong` gets `LAGGING` without the fix. `FailedReads.AreRepeatedNoFasterThanAFollowerPolls` bounds the cost.
