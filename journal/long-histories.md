# One key with a long history

## The problem

A table could not end inside a key, and the leader builds a table in memory. So 1.2 GB of overwrites of one key
within the retention cost the leader 2.2 GiB, against 0.7 when spread out, and a table past 5 GiB could not have
been uploaded to S3. Each merge also rewrote the whole history in one step, while flushes piled up behind it.

## Options

Compared on paper. Only the last was built.

| | Why not |
| --- | --- |
| Stream the table, with multipart uploads | It bounds neither the table nor the step, and needs another kind of create in each store. |
| Move old versions' values to blobs | A row still takes 50 bytes for each version. |
| Spill the older versions into further runs | Readers need no change, but 1.2 GB makes 40 runs. |
| End a table anywhere, and list its last timestamp | A new field in each table's entry, or lookups that try two tables |
| **Tables that share a key hold no other** | |

The manifest already lists each table's oldest and newest timestamps, and for a table of one key those are exact
bounds. So a lookup still chooses one table by one binary search, and format 1 gains no field. The price is that
the writer holds a key's rows until the key ends or reaches a quarter of a table, which is one more copy of each row.
Plans treat the tables of one key as a unit, or the newer could sink beneath the older.

A key's rows in one run are all newer than those in the next, so merging its tables is only listing them in
order. Those above the horizon are kept as they are, and the writer leaves gaps for them. Those wholly below a
version at the horizon are dropped unread, unless their pointers must be counted.

## Figures

2,000 versions of 500 bytes in 20 flushes, with tables of 16 KiB (`tests/compaction/long_history_test.cc`):

| | Before | Tables of its own | And kept whole |
| --- | --- | --- | --- |
| The largest table | 727 KB | Under 32 KiB | Under 32 KiB |
| Bytes written for each byte stored | | 2.5 | Under 1.25 |

One real node took 350,000 writes of 3,500 bytes from `redis-benchmark`, with its store on a tmpfs. One run each:

| | Peak resident memory | The largest table |
| --- | --- | --- |
| One key, before | 2,991 MiB | 260 MiB |
| One key, now | 727 MiB | 32 MiB |
| Spread over many keys, now | 794 MiB | 32 MiB |

The allocator changed between those two builds as well.

## Other shapes

Read from the code, not measured.

| Shape | Bound |
| --- | --- |
| Keys of 4 KiB | An index block is 129 keys, about 0.5 MiB. A table's entry in the manifest has two keys. |
| Huge values | A blob is one commit's values, or 32 MiB and one more value: under 100 MiB. |
| Many small blobs | Repacked past 50,000 |
| Pointers and other rows in many alternating stretches | At most two extra tables for each stream of rows that a job writes |
| Very many tables | **Not bounded.** The manifest is written whole, with about 1 KB for each table, or 6 KB for one of pointers. That is 100 MB for 3 TB of inline rows. |
| A long history of large values, while their blobs drain | **One step rewrites all of that key's pointers,** about 50 bytes each, and the reserve allows for only one table of them. |
