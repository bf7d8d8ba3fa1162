# Machines that are frozen together with their clocks

## The problem

A virtual machine can be stopped with `CLOCK_BOOTTIME` stopped too. A follower was frozen so for 140 s, with a write
in its socket. The client sent the write elsewhere with its token, and then a newer one. On the thaw the token had
expired, the node saw no pause, and the first copy committed again.

The docs promised that a frozen follower's `LATEST` could be stale for "a few milliseconds". That was a wrong guess.
A follower maps the leader's clock onto its own, and keeps the better of its old and new mappings. After a freeze of
1.5 s every lull seemed to end 1.5 s later than it did, and the error faded at 5%, so for half a minute.

## How a node learns of it

| Witness | Shows | When |
| --- | --- | --- |
| The leader's monotonic clock, in a reply or a lull, is ahead of what the node's own allows | Any freeze longer than the message took | At the first such message. The bound is exact, so there is no false alarm. |
| The cluster's steady clock, in a record or a reply, is over 1 s ahead of the last reply's | Longer freezes, across epochs and with no link | Before the View shows that record |
| The hypervisor's clock, as a PTP device | Freezes from 100 µs, plus 2% of the time since it was last read | Before any request that came after the thaw is answered |

The steady clock leaves out steps, and tokens age by it. So a freeze that it does not show has not aged a token.
The reference is a reply and never a record: a replay moves on by a heartbeat at a time, and no single step would
stand out. A node that has had no reference yet, and may have had clients, assumes the worst.

## What it does then

| Option | Verdict |
| --- | --- |
| Add the lost time to the process's monotonic clock, so that all code sees a pause | Rejected on paper, though it is the least code. Readings taken between the thaw and the discovery would look old. That is safe for a lease, and unsafe for a wait: a candidate would fence a live leader early, and a new leader would age pins. A false alarm would do the same. |
| **Age only what the node relies on** | Freshness from before the discovery counts as older by the loss, and grants no lease or lull. After a loss of over 5 s, writes that had reached the machine are refused or expire, as after SIGSTOP. A false alarm costs a few errors. |

A review found one more thing to age: a read such as `-2s` counted from the frozen estimate of the cluster's clock.
It now waits for a new reply, or for the log.

A write can be forwarded before the discovery. It then carries a deadline by the old clock, and the leader refuses it.

## What cannot be closed without a round trip

Without the host's clock, a node that has thawed and heard nothing yet cannot know.

| Read | Can be stale for | To close it |
| --- | --- | --- |
| `LATEST` on a follower | What was left of a lull, up to 4 ms of its own time | A probe for each batch of reads. Before lulls that doubled the median, 4.7 ms against 2.5 between machines, and the leader's packets (`latest-reads.md`). |
| `LATEST` on the leader | What was left of its lease, or until its next record is refused: a quarter of a lease if it reaches the store | A create in the store for each batch of reads: 1 to 2 ms in a directory, 50 to 100 ms on S3 |
| `RECENT` | Until it hears a later stamp, and at most 5 s of its own time | The same round trip, which is what `RECENT` exists to avoid |

A freeze shorter than the link's delay cannot be told from the delay. A client's kernel can also deliver a write long
after the thaw, by retransmission. That copy has not "reached the node's machine in time", and `SO_LINGER` is the cure.

## Not tested

No machine at hand had a hypervisor's PTP device. The choice of the device has a unit test, and the simulator has the
clock, but the read of a real one has not run. It is one system call for each read of a socket, which has not been timed.
