# Seams for expiry, indexes and other features

**Problem.** A model-made design review found that each planned feature would have to edit the same places. Fourteen comparisons in twelve files decided what a row means.
Nineteen files named the space of tokens, and `Tree::runs` took any space but the rows' for it. An `Op` cannot gain a field, since stored tokens hash its encoding.

| Seam | Now | To use it |
| --- | --- | --- |
| Row header | Two more kinds of row, whose payload starts with up to 4 KiB of header. Ingest, tables, compaction, moves between blobs, `verify` and `restore` carry it, and reads leave it out. | Give its bytes a layout. |
| `PresentAt(row, ts)` | Point reads, scans, `HISTORY`, the conditions of writes and the backup's cursor all ask it. | Have it read the header. |
| Spaces | `kSpaces`, `BySpace`, and a `SpaceRule` for each, which names its horizon and its kind of retention | Add the space. The build then fails at each list that lacks it. |
| A commit's extras | `Commit::row_headers`, one for each op. It counts in `Fingerprint` only if present, so older tokens still match. | Fill it in at the receiving node. |
| The gate | `RequireFormat4` | Ask it before anything is stored that 0.4.0 would misread. |

| Option | Verdict |
| --- | --- |
| A header as a field of `RowView` | Every copy of a row would have to carry 16 more bytes, in ingest too, for rows that have none. |
| **A header inside the payload, with a kind of its own** | Chosen. Whatever copies a payload needs no change, and a row with no header costs one comparison. |
| An array of runs in `Tree` | The stored layout has the two lists before the blobs, and a third must follow the optional fields. So `Tree` keeps its fields, with an array of pointers to them. |
| A header that already holds a deadline | That is expiry itself, and half of it would have been a trap. See below. |

**Cost.** `layers_bench` with 100,000 rows, which ingests, reads and scans, ran 21.785 billion instructions before and 21.802 billion after: 0.08% more.
That is one run of each under Callgrind. The machine was too busy to time them.

[Expiry](expiry.md) has since used all five.

## The end of the log

[A first cut](patches/end-of-log-seam.patch) hides the store's kind from `Campaign` alone. It was never tested, and `Tailer` still asks. "Missed" and "proved absent" still share a code.
