# Fuzzing

`make fuzz FUZZ_SECONDS=n` runs eight libFuzzer targets side by side, under ASan and UBSan.
`fuzz_test` replays their seeds, and the inputs that once crashed them, in every test build.

## Getting past the checksums

A fuzzer cannot guess a checksum, so raw bytes would test one comparison. Each target for stored
bytes seals its input first, and a test checks that every seed is accepted all the way. The rule
under test is stronger than bit rot needs: even bytes with a right checksum may only cause errors.

| Target | Input | What runs |
| --- | --- | --- |
| `resp` | A stream | The parser, whole and in pieces, which must agree; times, ranges and patterns |
| `handshake` | A stream | Both ends of the peer handshake |
| `to_leader` | A follower's messages | A whole simulated leader |
| `to_follower` | A leader's messages | A whole simulated follower |
| `log` | Records and batches | A node replays them, takes over and checkpoints |
| `manifest` | A manifest over sound tables | Lookups, history, scans both ways, compaction's cursor |
| `table` | Blocks | The same |
| `blob` | A pointer, a range and a truncation | Reading a large value |

At first a batch was bytes inside its record, and 12,000 runs found no overflow: a larger number is
a longer varint, which breaks the length around it. With the record and the batch side by side, and
a mutator that swaps in extreme varints, the first overflow came within 1,400 runs.

## What they found

| Input | Effect | Now |
| --- | --- | --- |
| A batch that closes an earlier timestamp | An invariant ended the node, at every restart | `CanFollow` checks a batch's order, keys, times and settings first: `CORRUPT` |
| A record with a lease of 2^63 µs | Signed overflow | Leases, times and settings are checked in records, manifests and messages |
| A forwarded commit with an empty key | Since `CanFollow`, the leader would log a batch that no node applies | The leader validates what is forwarded, and drops the link |
| A forwarded commit that writes a key twice (found by reading) | The same | The same |
| A clock two microseconds short of the sound range's end | The next leader's own batch was refused | No node leads from the second half of the range |

The last was caused by the fix for the second: any bound on a clock has an edge.

## Ten-minute runs

One core each, on a busy machine. None of these runs found anything. Edges are libFuzzer's `cov`.
The runs of `resp`, `handshake` and `table` came before the varint mutator.

| Target | Runs | Edges |
| --- | ---: | ---: |
| `resp` | 1,134,112 | 786 |
| `handshake` | 17,701,814 | 123 |
| `to_leader` | 105,133 | 9,475 |
| `to_follower` | 168,566 | 5,290 |
| `log` | 209,078 | 9,077 |
| `manifest` | 807,744 | 4,350 |
| `table` | 367,362 | 3,407 |
| `blob` | 19,121,778 | 1,287 |

The three targets that run a whole node make only a few hundred runs a second, and were still
finding edges at the end, so longer runs may find more. Not fuzzed: the jobs that plan compaction
from a manifest's statistics, roots, the framing of a peer link after its handshake, and the
commands' own handlers.

`fuzz` is a preset of its own, because coverage counters in the `asan` objects would be paid for by
every test that uses them.

## An announcement of many units

`cache_requests` ran out of memory on a peer's announcement of a table of 134 MB. The queue of copies was bounded in bytes,
which at the target's units of 32 bytes allowed millions of entries. Real units are 1 MiB, so no node was at risk. The
queue now also takes at most 1,024 units from one announcement.
