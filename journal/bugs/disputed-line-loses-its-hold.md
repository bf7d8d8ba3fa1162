# While clocks disagreed, a date showed a stalled write seconds too soon

State: fixed

Cost: none

**Found by** the simulator, in 3 of about 8,000 fresh seeds with `--deputies`: 32520318, 32523649 and 32527913 at 3d1d9db4. An earlier 10,000 had shown none.

**How it showed.** The clocks were in dispute, and a write's record was held up for 2 to 4 s. Deputies let `LATEST` go on without it. A date in that time later showed the write.

**Causes.** A disputed line's `held` is all that keeps a late batch out of such a date. It was lost in three ways.

| Way | Fix |
| --- | --- |
| It was the distance between the batch's two bounds. A leap of the wall clock moves only the lower one, so the distance came out negative (two seeds). | The wait is kept by itself, from the monotonic clock. |
| `Forget` joined the disputed lines below the horizon, and kept the first one's hold. A hold can reach past the horizon (one seed). | The line whose hold ends last stays apart. To give its hold to the joined line claimed it for earlier commits too. |
| `MakeRoom` joined two in the same way. No seed showed that, but a test did. | The joined line keeps the hold that ends last. |

The leap itself is not added to the hold, though it may be a freeze. Ages read the hold too, and a step of the clock would make them that much too old.

**A fourth way** came up in another seed. A leader whose clock was in dispute was frozen with it for 3 s over a held record, logged that batch as prompt, and died 6 ms later. Such a leader logs no reading of its wall clock,
so its successor saw no leap, and took its word.

| Fix | Outcome |
| --- | --- |
| Void every such leader's word | Ages were refused after a plain restart, which four scenarios forbid. |
| Void it if the store's date for the epoch's last record is late by the leader's own clock | Ages left out a prompt write before a plain stall, which eight scenarios forbid. |
| The same by the batch's own record | It missed the seed. |
| **The leader says so,** by listing the batch as confirmed late with a delay of zero | Chosen. Release 0.4.0 takes that for a prompt batch, as it did before. |

A leader that lives on dates the batch by its monotonic clock, so a freeze during a dispute is still a [known limit](open.md#clocks-are-wrong-together-or-a-write-was-under-way) there.

**Tests.** `Dispute.KeepsALateCommitHidden...` in `tests/time`, which both fail without the fix, and `Dispute.LeavesASuccessorInDoubt...`.
