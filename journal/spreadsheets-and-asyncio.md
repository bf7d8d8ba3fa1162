# CSV output, imports that only insert, and asyncio

Times are of three runs each, with one node on one core and the tool on another, on a busy machine. Rows have five short cells.

## The columns of a CSV export

A header must name every column before the first row, and rows need not have the same fields.

| Option | Verdict |
| --- | --- |
| Two columns, key and value | Exact, but a spreadsheet shows one cell of JSON. |
| The fields of the first page | A field that first appears later is dropped, or fails the export halfway. |
| Keep the rows in memory or a temporary file | Needs room for all of them. |
| **Scan twice at the pinned timestamp** | Chosen. Both scans see the same rows. |

500,000 rows take 1.2 to 1.3 s, against 0.27 to 0.43 as JSON Lines. 1,000 take 0.08 s, in one run.
A byte-order mark makes Excel read UTF-8, but ends up in the first name for readers that do not expect one. So only rows that need it get it.

## `--insert-only`

| Option | Verdict |
| --- | --- |
| Stop at the first key that exists | A failed import could not be run again. |
| A new op that skips a key that exists | One round trip, but a new stored form, and the reply cannot say which rows it skipped. |
| **`INSERT`, and on a conflict ask which keys exist** | Chosen. The commit still decides, so a key that is written meanwhile is safe. |

500,000 rows take 1.4 to 1.6 s if all are new, and 1.8 to 2.6 if all exist. A plain import takes 0.8 to 1.5.

## asyncio

The client has about 3,000 lines of deadlines, retries, routing and pins, over blocking sockets.

| Option | Verdict |
| --- | --- |
| A second client over `redis.asyncio` | Every rule about a write in doubt would exist twice. |
| Generators that yield their I/O to either driver | One logic, but a rewrite of code that many lost writes have shaped. Not tried. |
| **Run the plain client's calls in threads** | Chosen |

| Reads or rows a second | Plain | asyncio |
| --- | --- | --- |
| One at a time | 6,800 to 7,000 | 4,400 to 4,600 |
| 50 tasks | | 8,100 to 9,800 |
| 1,000 tasks | | 7,600 to 8,900 |
| A scan | 1.4 to 1.5 million | 0.8 to 0.9 million |

`asyncio.to_thread` leaves a cancelled call running. A write would go on retrying, and could land on the task's next one. So a cancelled write holds its task until it is settled, and only reads are left behind.
