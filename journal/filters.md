# Filters

## The problem

A question such as "which shipments are held?" moved every row to the client, which parsed each. The targets were a million rows
examined a second on one connection, ten million in under 2 s when split over the nodes, and no delay to other requests.

## The parser

One equality on 50,000 objects of 268 bytes, in the thread's own CPU time. The three runs of each were within 3%.

| Parser | ns a row | Numbers | A 64 MiB value |
| --- | --- | --- | --- |
| simdjson 3.0.1, DOM | 249 | Rounds decimals, and refuses a whole object for 2^64 or 1e400 | One call, on a padded copy, with an index of several times its size |
| **Boost.JSON 1.81, `basic_parser`** | **393** | Gives their text | In slices, in constant memory |
| RapidJSON 1.1, SAX | 1,114 | Gives their text, but refuses 1e400 | One call |
| nlohmann | 4,259 | Rounds | One call, and a tree |

The first guess was simdjson. Its On-Demand interface gives a number's text, but checks only what it visits, so whether a broken
value matched would depend on the filter. It was not timed. Boost's parser was already a dependency, and is the only one that can
stop in the middle of a value. The 144 ns that it loses are a quarter of a row's cost in a node.

A search for the operand's bytes before parsing would speed up equality on strings. It was not built, since the target is met without
it and an index serves that case better.

## Meaning

| Question | Choice | Why |
| --- | --- | --- |
| Numbers | Compared by their digits | Doubles make neighbouring 64-bit ids equal. The normal form can also be an index's term. |
| A repeated name | The last counts | Python and JavaScript read it so. It rules out stopping at the first field that fails. |
| `LIMIT` | Rows returned, with a separate bound on rows examined | If it counted rows examined, the default would need 1,000 round trips for a million rows. |
| A dotted field in `FIELDS` | Keeps its nesting | The same path then works on the result. |

## Not holding up others

Pages of long scans already had threads of their own, but a first page, a small `LIMIT` and a pipelined read stayed on the serving thread. A filter
may examine 25,000 rows in any of those, so every filtered page goes to those threads, and one that would run ahead in a pipeline waits for its turn.

A large value is fetched only at the end of a page. From the first one on, rows wait in `FilteredRows`, which keeps their order and
leaves the collector of plain scans as it was.

At first one loop served both kinds of page, with two tests of a null pointer for each row, which was guessed to be free. `DIGEST` of 500,000 rows, on both
builds in turn, gave these least CPU times for a row in three runs of 30:

| | Before filters, ns | With them |
| --- | --- | --- |
| One loop | 260, 258, 256 | 268, 265, 263 |
| A loop for each kind | 270, 256, 260 | 258, 256, 264 |

## Splitting a range

Split points from the server's tables would miss rows that are still in ingest, and need a new command. The Python client instead halves a part by
its keys' bytes, between the first and last keys that two one-row probes find, whenever it has a request to spare. Uneven halves correct themselves, since the one that
ends first frees a request. The requests are sent ahead on several connections, so there is no thread for a fork or a signal to break.

## Results

The last section has the times, from four cores of a machine whose load was 70 to 130. One connection examined 1.5 to 1.8 million rows a second with `RANGE`.
Split twelve ways, ten million took 1.8, 2.8 and 2.8 s, and in a second trial 2.3 and 3.6 s. Splitting added no CPU: the nodes used 5.6 s in all, or 6.8 s when the
machine was busiest, and the client under 0.2 s. So those times are set by the four cores. On a quiet machine of 32, with three fresh clusters:

| Ten million rows | Seconds |
| --- | --- |
| One connection | 5.56, 7.41, 7.05 |
| `parallel=6` | 1.82, 1.88; 1.96, 2.01; 2.05, 1.95 |
| `parallel=12` | 1.18, 1.17; 1.18, 1.19; 1.20, 1.23 |

Two connections kept 32 filtered pages each in a pipeline, while eight others read one key at a time from the same node. Three runs of each:

| Beside | The reads' p50, ms | p99 | The slowest |
| --- | --- | --- | --- |
| Nothing | 0.24 to 0.31 | 2.2 to 3.4 | 10 |
| Filters on small rows | 0.23 to 0.26 | 2.4 to 5.7 | 14 |
| Filters on a value of 60 MiB | 0.24 to 0.31 | 4.3 to 4.7 | 14 |

## Tests

The simulator makes some values JSON and some scans filtered, and compares each page with its model's rows, filtered by nlohmann. With small rows made to pass the
large ones that wait, 2 of 299 seeds failed. The fuzzer compares
whole values with sliced ones and with nlohmann. The two parsers were found to differ only on exponents of ten digits, which the manual now sets aside.

## Times through each interface

A node examines a row of 260 bytes in about 0.6 µs of CPU. On a quiet virtual machine of 32 cores, with three nodes, ten million took 5.6 to 7.4 s on one connection,
1.8 to 2.1 s with `parallel=6`, and 1.2 s with `parallel=12`.

The table has the best and worst of three runs of `bench/filters.py`, in which one row in a thousand matches. Three nodes and the client shared four cores of a busy virtual machine.

| | 100 rows of 260 bytes | 10 million | 10,000 of 20 KB | 2 of 60 MiB |
| --- | --- | --- | --- | --- |
| `RANGE` | 0.7 to 1.6 ms | 5.6 to 6.8 s | 44 to 133 ms | 0.20 to 0.25 s |
| `varve scan` | 32 to 47 ms | 5.6 to 5.8 s | 69 to 166 ms | 0.38 to 0.60 s |
| `varve export` | 35 to 47 ms | 5.6 to 8.3 s | 74 to 95 ms | 0.43 to 0.50 s |
| Python, with its pin | 14 to 15 ms | 6.0 to 9.7 s | 52 to 74 ms | 0.23 to 0.28 s |
| Python, `parallel=12` | 12 to 24 ms | 1.8 to 2.8 s | 79 to 95 ms | 0.22 to 0.24 s |
| Python, parsing every row itself | 7 to 16 ms | 46 to 47 s | 0.40 to 0.48 s | 0.56 to 0.59 s |
