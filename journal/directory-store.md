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

## In detail, at commit dd5d5e05

### A directory

Give a path or `file:///path`. `varve init` makes the directory if it is missing. A path that starts with `~`, `s3:` or
`file:` is taken for a slip, unless `./` comes first.

No command makes a store under a mount point that has nothing mounted on it. Varve knows a mount point from
`/etc/fstab`, from systemd's mount units (a distribution's only once it is enabled), from the maps of autofs, and from a note that `init`, `up`, `backup` and `restore` keep for each store on a volume, in
`$XDG_STATE_HOME/varve/mounts` or else `~/.local/state/varve/mounts`. A note covers the other paths on its volume while the mount point is empty. `up`
also makes no cluster if a node has already used the cache directory, and `init --if-needed` never makes one in a directory. Where none of these signs exists, as on a new machine,
run the commands that make a store only once the volume is there, as with systemd's `RequiresMountsFor=`.

- Files and directories give no access to other users. To run nodes as different users, give them
  one group, set the directory's setgid bit and use `umask 007`. What root writes is given to the user who made the store.
- An object is written in a folder under `.tmp/`, synced and renamed into place, and then its directory
  is synced. A node or tool removes temporary files that it has watched stay unchanged for a minute, whatever their dates,
  and, when the store is full, those that the file system dates a minute back. A writer that was paused for that long writes its file again.
- If the sync of a directory fails, the new object's file gets the sticky bit. Whoever next relies on it first
  replaces it with a copy, since Linux would not write the name again.
- Stop the nodes before you move the directory. One that finds another directory at the path, or none, acknowledges
  nothing more and exits.
- A folder such as `blobs/` may be removed while it is empty.
- Tables and blobs reach the disk 1 MiB at a time, so that the log's syncs do not queue behind them.
- A blob of 4 MiB or more that a client wrote is not left in the page cache, so its first read is from
  the disk.
- A node keeps tables and blobs open, using at most an eighth of its descriptor limit. It closes a
  deleted one within about a second.
- When the disk or its quota is full, the cluster [goes on serving](full-store.md#a-full-store), and writes get `FULL`.

Nodes that share a machine with the directory should use `--cache-disk 0`: the page cache does that
job. Still give each a `--cache-dir`, so that it can tell if the store is replaced or rolled back.

### Measuring a store

```
cmake --preset check && cmake --build --preset check --target store_bench
build/check/tests/store_bench STORE_URL CACHE_DIRECTORY 0s log memory units
```

The store must be empty. The third argument is a delay to add to every request. These figures are
from a directory on ext4, on a 32-core virtual machine that was busy with other work, at commit
f66a3ca:

| | p50 | p99 |
| --- | --- | --- |
| Create a 32 KiB record | 2.2 ms | 3.9 ms |
| The same, while tables are written at 870 MiB/s | 4.1 ms | 18 ms |
| Load a 4 KiB block from the page cache into the memory cache, without decoding | 6 µs | 11 µs |
