# Ingest: what holds the rows between two cuts

## The problem

Every node applies every commit on one thread: 25,000 rows a second at the peak, with ten times that as
the goal. Every point read probes each generation before it looks at a table, and scans need the keys in
order. Readers may take no lock. A generation may live for 100 ms or hold a million rows, and one key
may have a million versions.

## Options

`bench/layers_bench.cc` adds one interval's writes (750,000 rows of 600 bytes, Zipf 0.7 over 40 million
keys), then looks up keys drawn by Zipf 0.99 (61% are found) and almost uniformly (1%). The figures are
CPU time on one thread of a 32-core AMD EPYC virtual machine, as the range of two or three runs made
side by side. The machine was badly overloaded (load average about 70), so trust only the ratios.

| Structure | Add | Find, 61% found | Find, 1% found | Bytes a row |
| --- | --- | --- | --- | --- |
| Skip list alone | 4.4 to 4.7 µs | 3.7 to 4.4 µs | 4.0 to 5.3 µs | 679 |
| Skip list and hash index | 4.7 to 5.4 µs | 0.27 to 0.38 µs | 0.14 to 0.19 µs | 773 |
| **B+ tree and hash index** | 2.2 to 2.4 µs | 0.49 to 0.54 µs | 0.24 to 0.27 µs | 811 |

The last two share their whole find path, so the gap between them shows the noise: later runs of the
last gave 0.26 to 0.52 µs and 0.14 to 0.26 µs, and adds of 2.8 to 3.1 µs.

The hash index makes a find ten to twenty times cheaper for about 95 bytes a row. Without it, the probe
of ingest would cost more than the rest of a cached read. `journal/patches/ingest-ordered-only.patch`, on commit
7107831, has the skip list alone.

## The wrong guess

The first version was the skip list with the hash index, on the guess that an insert would take about a
microsecond. It took 4.5, which is more than a whole core at 250,000 rows a second. In the profile the
insert itself led, not the comparisons: it follows one pointer after another, each to memory that is not
in the processor's cache. Keeping keys in their own arena and prefetching the level below did not save it.

The tree is built around those misses:

- The hash index has already said that the key is new, so a leaf need not be searched. Leaves are
  unsorted, and an insert appends a pointer. A split or a cursor sorts 31 keys, whose misses overlap.
- A branch holds its keys' common prefix and the next 8 bytes of each, so a descent rarely reads a key.
- A split builds new nodes and publishes them with one store. Readers never retry, and the old nodes
  stay in the arena. That is the extra 38 bytes a row. Keys added in order cost more, 258 bytes over the
  value in all, which broke the 250 that a test had allowed the skip list.

## Other choices

- **Versions are chained from their key**, each with a second pointer that jumps 2^k - 1 rows back (a
  skew-binary list). Adding one takes constant time and never touches the tree, and finding a timestamp
  takes logarithmic time. A hot key makes no search of other keys slower.
- **The index has 64 shards that grow one at a time.** Doubling one table of a million slots would stall
  the applying thread, and each `LATEST` read behind it. This was reasoned, not measured.
- **Arenas grow by a quarter, from 1 KiB.** An empty generation is under 4 KiB.
- Transparent huge pages (jemalloc's `thp:always`) made finds a little faster and adds slower (3.0 to
  3.5 µs) in the same runs, so they are not used.

About a quarter of an add's profile is the kernel faulting in fresh pages. Reusing a pruned generation's
chunks might save that, and has not been tried.
