# `revert` brought back a value that had expired, for good

State: fixed

Cost: none

**Found by** [a model-made review](../review-of-clones-and-backups.md), which read the code and then showed it on a real node. No release had it.

**How it showed.** A key had an expiry at `--to`. It expired, the leader cleared it away, and a client wrote it again within the span, as happens to any lock or session.
The revert put the first value back, with no expiry.

**Cause.** The old value came from a read at `--to`, but its expiry came from the row just before the key's first write in the span. The leader's delete is passed over as nobody's write,
so that row was the delete, whose expiry is "never".

**Fix.** If a key has no row just before its first write in the span, then whatever it held at `--to` has ended. Remembering each of the leader's deletes would do too, but would take memory for every key that expired in the span.

**Tests.** `test_a_value_that_expired_in_the_span_does_not_come_back`, and `TouchedKeys.AValueThatWouldHaveExpiredDoesNotComeBack`. The latter's `Write` had always said that there was no row before. It now says that there was one, and `Insert` that there was none.
