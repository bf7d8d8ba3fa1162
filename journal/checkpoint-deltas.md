# Checkpoints and sweeps that cost what has changed

## The problem

With 3 TB loaded, a manifest listed 244,000 blobs and 500 tables in 5.6 MB. The leader wrote it at every checkpoint, and every node
read and decoded it. Every sweep loaded the oldest manifest again, and one in 64 listed all the blobs, 244 pages in turn. All of that
grows with the data. The aim was under 100 KB for each checkpoint, and the same at 30 TB.

The least possible is the change itself. In 30 s the peak makes 7,500 blobs, each with a random nonce of 8 bytes, removes as many,
takes bytes from as many old ones, and writes about 35 tables. That is about 210 KB, or 53 KB for each of four checkpoints.

## Options

| Design | Why not |
| --- | --- |
| Move the blobs to an object that only the leader reads | Tables and their samples alone are 0.6 MB, and 6 MB at 30 TB. The other object would need deltas too. |
| Pages that manifests share | Overwrites touch old blobs at random, so nearly every page changes. |
| Store no list, and have a new leader count the pointers | Each failover would scan 0.7 GB of tables, and one damaged table would stop all collection of blobs. |
| Do not list or repack a blob of one value | Objects would grow to 40 million, and an upload that landed late could never be found. |
| Deltas of deltas, in levels | A start would read fewer, but each level writes every change again, which passes 100 KB. |
| A zstd patch against the last manifest | Measured below. It is as small, but a pickup still decodes the whole list. |
| **A chain of deltas, over lists that share their memory** | |

Only the last two were tried. [This program](patches/lists-bench.patch) takes a made-up tree through the peak's changes, with the real saves and
loads, so the 30 TB is an extrapolation. Times are CPU time, from one run each on a busy 32-core virtual machine.

| For each checkpoint | 3 TB: bytes | Save | Pickup | 30 TB: bytes | Save | Pickup |
| --- | --- | --- | --- | --- | --- | --- |
| Whole, as before | 8,532 KB | 20 ms | 54 ms | 75,518 KB | 201 ms | 560 ms |
| A zstd patch, before any whole copy | 52 KB | 16 ms more | No less | 63 KB | 125 ms more | No less |
| **Deltas, whole copies included** | **80 KB** | 5.8 ms | 2.5 ms | **80 KB** | 54 ms | 11 ms |

A pickup still copies the tables' entries and a pointer for each 64 blobs, and the leader still walks the list. So those grow with the
data, 50 and 4 times more slowly. The price is a node's start. The longest chain had 196 deltas and took 0.44 s, and at 30 TB 1,580 and 11 s.
A chain may come to three times its tree. At two, the average would be 106 KB by calculation.

On the [loaded 3 TB](three-terabytes.md), with three nodes and 130 new blobs a second, a checkpoint wrote 33 KB. With the whole copies of
two new leaders in 41 minutes, the mean was 93 KB. A pickup's median was 1.8 ms of CPU. A start read 206 deltas in 0.8 s from a 30 ms store.

## Details that mattered

- **A leader keeps one nonce.** Its deltas then have names that follow from the first one's id, so a starting node reads 32 at a time, and
  a manifest lists none. A new leader starts a chain of its own, so a chain has one writer (C3).
- **Deltas are not manifests.** At first they were to be the same object. But a node takes a root whose manifest exists to be recent (L4),
  which a manifest that outlived its log would break. That costs a second create and get.
- **Old blobs are named by their place.** By id, removals would cost 10 bytes where they now cost 3. A wrong place could one day sweep a
  live blob, so each delta states the totals that it must lead to.
- **A lost manifest used to heal at the next checkpoint.** A lost delta would have stopped pickups and starts for the rest of its chain.
  So the leader reads back the last delta and one at random before it extends the chain. An older one may stay bad for as many checkpoints as the chain is long.
- **Wrong at first:** a chain's allowance was fixed by its first delta. The property test emptied a tree, and found 56 deltas left. The
  allowance now follows the present size.

## Sweeps

A sweep compares the last swept checkpoint, which it keeps in memory, with its own. It lists the tickets that closed in between, and one stripe of
900 tables and one of 900 blobs for each checkpoint, to find strays. For that, a listing can now stop at a name. On the loaded 3 TB that was 7.7 pages for each
checkpoint, those of manifests and deltas included. A stray now waits up to one checkpoint for each 900 objects, where it waited 64.

The other way was to keep the whole listing and make it rarer. It needed no change to the store's interface, but would hold up all collection for
2 minutes at 30 TB. A directory store still reads every name for each listing, though it examines only those in the range.

The simulator draws tiny chains and stripes. It caught the planted `chain_swept` in 17 of 300 seeds, and `new_chain_built_on_old_tree` in 16.
`closed_tickets_not_listed` only delays collection, and a unit test catches it. No Spin model covers manifests, and none was added.
