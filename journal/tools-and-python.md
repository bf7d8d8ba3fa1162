# Import, export and the Python client

All figures are from one 32-core machine with a load average of 55 to 90, three nodes and a directory
store. They are single runs, good for large ratios only. The input was 2 million rows: 286 MB as CSV,
534 MB as JSON Lines.

## Keeping the file's order in a parallel import

Commits sent through several nodes arrive in any order, and a retry reorders them even on one
connection. A key that the file repeats must still end with its last value.

One way is a lane for each hash of the key, with one commit at a time in each. It was not built,
because after a failure no line divides what is in from what is not. Instead, batches are consecutive
rows, and a batch waits only while one in flight shares a key with it. A file that repeats keys all
the time falls back to one commit at a time.

| Commits in flight | Time | Peak memory |
| --- | --- | --- |
| 1 | 25.7 s | 20 MB |
| 16 (chosen) | 6.8 s, 6.8 s | 30 MB |
| 64 | 8.3 s, 6.6 s | 55 MB |

## Finding a CSV file's header

Guessing the delimiter from counts fails on titles and on decimal commas. The user has already named
the key column, so one parser runs for each delimiter, and the first to give a cell with that name
settles both the header and the delimiter.

Of 68 altered copies of a sample, one was misread: a spreadsheet's last row of sums was stored under
the key `Total`. Skipping such keys would lose a row of a word list, so `import` stops and asks.

## A refusal after an unknown outcome

A node that dies or drains may leave a copy of a write with no verdict. If the next copy gets
`CONFLICT`, the first may still commit: an `INSERT` that conflicts now succeeds once the key is
deleted. Raising "unknown" is right, but then a contended update can fail during a rolling restart.

The Python client settles it with what the server already has. It sends a commit that writes nothing,
under the same token. The leader gives a token to one write only. So either the empty commit wins, and
no copy can commit while the token is remembered, or it is refused, and the write has committed.

## The speed of a Python scan

The first version scanned at a fifth of the speed of `varve scan`, and the time was all its own CPU.
redis-py uses hiredis's parser when it can import it, so the package now depends on hiredis.

| Parser | Time | The client's CPU |
| --- | --- | --- |
| redis-py 4.3 alone | 17.7 s | 14.9 s |
| redis-py 4.3 with hiredis 1.0 | 5.3 s | 3.1 s |
| redis-py 7.4 with hiredis 3.3 | 5.3 s | 2.4 s |
