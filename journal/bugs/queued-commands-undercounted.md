# Queued commands took twice the memory that was counted

State: fixed

Cost: a queued command's small arguments are copied once

A lead from a tester of the clients: transactions of `PING` that were evicted again and again took a node with 64 MiB of
`--client-buffers` to 559 MiB. [Such transactions are now refused](small-holder-evicted.md), and not evicted, but 16 clients still reached 350 MiB.

The first guess was that evicted connections leaked. They do not: the size levels off within 4 s, and 22,000 evictions of small holders peaked at 131 MiB.
The budget counted what a transaction used, and its buffers grew by doubling. Each queued request kept its spare room, so did the list of
steps, and the heap kept each outgrown list for a while.

A request is now queued as an exact copy, in a deque.

| Load | Before | After |
| --- | --- | --- |
| 16 clients fill and drop transactions of `PING`, in 64 MiB: the node's peak, from about 30 MiB | 350 MiB | 165 MiB |
| Open transactions that are counted as 380 MiB: growth with 2 KiB `MSET`s | 799 MiB | 512 MiB |
| The same with `GET`s | 546 MiB | 414 MiB |
| The same with values of just over 16 KiB, which the allocator rounds up most | 610 MiB | 580 MiB |

What remains is the allocator's rounding and its spare memory, which [the entry on sizing](../sizing.md#memory-for-clients) states.

Test: `test_queued_commands_take_about_what_is_counted` in `tests/e2e/limits/test_read_memory.py`.
