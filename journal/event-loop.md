# The event loop

## The problem

Most of what a small request costs is spent in the kernel, so the number of system calls decides how
many a core can serve. The goal was one `recv` and one `send` for each request, and no buffer for an
idle connection, since a node may have 20,000 of them.

## What was tried

The plan was Boost.Asio. Each row is `strace -c` of a server while one connection sent 5,000 requests,
one at a time. The two Asio servers only replied, and their client paused for 0.2 ms between requests.
Varve's row is a whole follower answering `GETAT RECENT`, so it includes a little traffic with the
leader. The machine was busy, so only counts were taken, not rates.

| Server | `epoll_wait` | `recv` | `send` | `epoll_ctl` |
| --- | --- | --- | --- | --- |
| Asio 1.81, `async_read_some` | 5,001 | 9,955, of which 4,954 failed | 5,000 | 5 |
| Asio 1.81, `async_wait` and then `recv` | 5,001 | 5,001 | 5,000 | 5,006 |
| Varve's loop, on epoll | 5,251 | 5,045 | 5,031 | 4 |

`async_read_some` tries to read as soon as it is called, which is just after the reply, when nothing
can have arrived. It also needs a buffer for each waiting connection. `async_wait` needs none, but arms
the descriptor again each time. Under load one `epoll_wait` serves many connections, so Asio's extra
call makes three for each request where two will do.

## The choice

The loop calls epoll itself, level-triggered, in about 200 lines. The choice was made from knowing
how Asio's reactor works, and the counts above were taken afterwards, to check it.

- A stream does not read: it is handed bytes, in the loop's own buffer. Writes are queued, and leave
  at the end of the turn. A loop on io_uring with provided buffers would have the same shape, so only
  `src/net` would change. That loop has not been built.
- TLS works on memory, between the stream and its socket, for the same reason.
- Pausing a reader costs no call unless bytes arrive while it is paused.
- A post from another thread writes to the eventfd only if the loop is asleep.
- Timers are a heap behind one timerfd on `CLOCK_BOOTTIME`, so that leases run out during a suspend.

## What it costs

Connecting, accepting, timers and signals are now our code, and it runs only on Linux. `tests/net`
covers the places where such code breaks: handlers that destroy their own stream or another that is
ready in the same turn, full socket buffers, lost wake-ups, and stopping with work pending.
