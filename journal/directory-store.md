# The directory store's write path

Figures are from `store_bench` on a 32-core virtual machine with ext4 (no journal). Other builds and
tests were using the same disk throughout, so compare only figures from one run.

## A record's create is the write latency

O1 needs two syncs in a row: the bytes before the name appears, and then the name. I hoped that the
way the temporary file is made would save a block write, and tried four ways in turn, 700 creates of
32 KiB each, with a throwaway script while the disk was very busy:

| Temporary file | p50 | p99 |
| --- | --- | --- |
| In `.tmp/`, `fsync` | 8.35 ms | 15.9 ms |
| In `.tmp/`, `fdatasync` | 8.13 ms | 16.0 ms |
| Beside its final name | 8.34 ms | 16.1 ms |
| `O_TMPFILE` and `linkat` | 8.03 ms | 16.0 ms |

The guess was wrong: they are within 4%. So the choice went on other grounds. `O_TMPFILE` leaves
nothing after a crash, but NFS lacks it. One `.tmp/` can be swept every second without listing
30,000 records. On a quieter disk the same create took 2.2 ms (p99 3.9 ms).

## Tables against the log

A record's sync waits for whatever the disk has queued. With two 32 MiB tables being written without
a break:

| Tables written | Record p50 | p99 | max | Tables |
| --- | --- | --- | --- | --- |
| Whole, then synced | 3.6 ms | 47 ms | 53 ms | 1,113 MiB/s |
| 1 MiB at a time, each awaited with `sync_file_range` | 4.1 ms | 18 ms | 23 ms | 870 MiB/s |

Pieces cost a fifth of the bandwidth and cut the tail to under half. A fixed rate limit was not tried:
it needs a number for each disk, and waiting for each piece adapts by itself.

## Reads on the caller's thread

With many nodes over one directory, most misses of the memory cache are in the page cache. Those are
read with `preadv2(RWF_NOWAIT)` on a descriptor that is already open, and the whole load takes 6 µs.
Only tables and blobs stay open. A record must not: L5 reasons from "missing", and an open descriptor
would go on answering after another node had deleted the file.

## The faked power cut

My first plan was a journal of every create, rename and sync. It has a race: a process that is killed
between a rename and its journal line makes the checker drop a name that another process has synced.
The fake disk replaces only `fsync`, and notes what the directory or file holds at that moment. So it
knows nothing of how the store works, and it undoes unsynced deletes too. The planted bugs
`skip_directory_sync` and `trust_unsynced_object` each lose objects under it.

## Abandoned temporary files

A node removed temporary files whose time was a minute behind its wall clock. I had reasoned that a wrong
clock could only fail a create. But a follower 90 s fast removed every live file once a second, so no table
was ever finished. Reading the file system's own clock from a new file would still trust a wall clock, which can step.
Locks end with their process, but on NFS they depend on the mount's options. So a node now compares a file's
time only with what it saw before, and counts the minute on its monotonic clock. The price is that a node
must run for a minute before it frees anything.
