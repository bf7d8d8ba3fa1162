# Histograms and the slow log

With a store 150 ms away, a `GET` took 330 ms, and none of 99 metrics measured a wait.

**One histogram.** The benchmark's own, exact to 1 part in 64, moved to `base`. Prometheus's coarse buckets and Redis's percentiles are both computed from it when asked for.

**A copy for each thread, behind a mutex** that only a scrape contends for. Atomic buckets would have needed a second type with a fixed size, for every command and thread.
A request is added once, under its command and kind together.

**One new reading of the clock for a read.** Its arrival, and the moment when it finds its timestamp, use readings that were made anyway. A request that waits in the socket, or
in the node's buffer while more arrives, counts from the last read of that socket, so a deep backlog looks shorter than it is.

**Where the time went.** Replies leave in order, so the slow log charges a request only for what it did after the reply before it. The rest is `earlier_requests`. One more moment
divides its own time in two.

**The waits are an option of `SLOWLOG GET`.** A seventh field in every entry would have been easier to find, but a client that reads exactly six would lose its place in the stream.

## The cost

In one profile of four nodes at a quarter of the peak, all of this took 1.0% of their CPU time: 0.8 to count requests, 0.2 to copy writes' first words for the slow log,
and 0.04 to time the store. The machine was overloaded, so over 1% of requests were slow, and their entries are in the 0.8. Adding to the histogram itself took 0.3.
