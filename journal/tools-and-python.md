# Import, export, the Python client and the package

Unless a section says otherwise, figures are from one 32-core machine with a load average of 55 to 90,
three nodes and a directory store. They are single runs, good for large ratios only. The input was
2 million rows: 286 MB as CSV, 534 MB as JSON Lines.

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

Asking for the next page on a thread while the caller takes the current one made scans slower, and was
dropped. Parsing holds the interpreter's lock, so only the wait can overlap, and the client's CPU time
rose by more than that. These are four alternating runs over a million rows of about 200 bytes, with
redis-py 4.3 and hiredis, on loopback, with five cores for the client and the nodes.

| The caller | One page at a time (kept) | One page ahead |
| --- | --- | --- |
| Counts rows | 1.23, 1.37, 1.31, 1.49 s | 1.96, 1.76, 2.11, 1.63 s |
| Parses each value as JSON | 3.79, 4.00, 3.71, 3.84 s | 5.22, 4.20, 5.08, 4.88 s |

Sending early with no thread would split the router's retry loop in two, to save at most the 0.4 to
0.7 s of waiting. It was not built. Distant nodes were not measured; `page_rows` spreads their round trip.

## The package under systemd

Debian 12 was made with `debootstrap --variant=minbase` (plus systemd, udev, dbus, sudo and the cloud
kernel), turned into a disk with `mke2fs -d`, and booted in `qemu-system-x86_64 -accel tcg` with no
network. Commands went over the serial console, as a user with sudo. apt installed the package and its
dependencies, which had been downloaded beforehand. This is not in CI.

These worked as they were: the documented first steps, a store and a cache under the sandbox, a stop
(handover to a second node, exit code 0), a restart after `kill -9`, a reboot with MinIO down (the node
waited, stopped on request, and served its data once MinIO was up), the journal, and a changed
`varve.toml` across an upgrade. No purge touched the store.

| Found | Fix |
| --- | --- |
| `systemctl clean --what=all varve` deleted the store, since `/var/lib/varve` was the unit's `StateDirectory` | The unit has none. The package makes the directory. |
| A misspelt option restarted the node every second, for ever | `RestartPreventExitStatus=2` |
| An upgrade reset the mode of `/var/lib/varve` | It is set only when the directory is made |
| A purge left cached copies of the data | It deletes them |
| `varve status` straight after the start failed, with no leader yet | The docs wait. `Type=notify` was not tried: a start would then block while the store is down. |

Exit code 2 also covered a store that is not mounted yet and an address that is not assigned yet, so
not restarting on it would have left nodes down after a slow boot. `serve` now gives 1 for those. In
the VM, the service came up by itself after a late mount and after a late address. A mistyped store
path or wrong S3 credentials still loop, with the reason in the journal.

## Fine points of the tools and the client

### Exports

`export FILE` writes `FILE.partial`, and renames it when it is whole and synced. A failed export
leaves an earlier `FILE` as it was, and a second export to the same `FILE` is refused while the first
runs. The new file gets the earlier one's mode, and its owner and group where that is allowed. A
symbolic link stands for its target. Devices, pipes and `/dev/stdout` are written in place.

JSON Lines get their last `}` only when the export is whole, so `import` and other readers of JSON
refuse the output of one that failed or was killed. For the same reason, a few rows in a file behind `>` have a space after their `{`.

A later stage, such as a broken `ssh`, can cut at the end of a line. So the first of several rows has a space before its `}`, and the last has two. If `import` gets the first
without the last, it imports the rows and exits with 2, unless you give `--partial`. An export that is killed before its first row has written nothing, like one of no rows. So an empty file or pipe takes `--partial` too.

### CSV output

The first column is `key`, or `_key` if a field has that name. Each field of the JSON objects gets a column, with a dotted name if it is nested. Any other value goes whole in the column `value`,
as does an object that names a column twice. The rows are read twice, first to find the columns, of which there may be 16,384.

- Arrays stay JSON, and numbers keep their spelling. `null` and a missing field are both empty.
- A cell that starts with `=`, `+`, `-` or `@` gets a `'` before it, so that no spreadsheet runs it. A negative number does not.
- A cell with binary data is escaped as by `scan`. The file is UTF-8, with a byte-order mark unless the rows are all ASCII.

So CSV is no exact copy, and has no expiries. Use JSON Lines to move rows between clusters.

### The tools under faults

| When | The command |
| --- | --- |
| Nodes join | Learns of them, by asking one node every 2 s. It forgets none. |
| A node fails, is silent for 6 s, or has no room for another client | Asks all nodes at once, and moves to one that answers and does not lag |
| A node is silent over a read, but answers on another connection | Waits up to 128 s more, as the node may be fetching large values |
| The link is narrow | Waits for as long as bytes move |
| A node has no room for a page | Asks for half as many rows |
| A request has failed for 30 s | Exits with 1. Time for which the command was suspended counts as 9 s at most. |
| Another cluster answers where it sends a request | Stops, and says so |

### Python's connections

`connect` tries each address once, in order, and raises `UnreachableError` if none answers. It learns
the other nodes with `NODES`, and asks again every 30 s and after each move. Apart from what `route` does, the client stays with
one node until that node fails, so give different clients different first addresses to spread the
load. After a failure it shares what is left of `patience` among the nodes that it has yet to try. It forgets a
node that a leader's list has left out for 10 minutes.

A client belongs to the cluster that it first reached, and checks each new connection. It passes over a node of
any other, and raises `UnreachableError` if only such nodes answer. A restored cluster is another cluster, so connect
to it anew.

Threads and signal handlers may share a client, and a forked child may go on using it, its snapshots and its scans. Each request in
progress has its own connection. `RECENT` never goes back before what the client has written or read, on any of
them. After an `execute`, whose reply has no timestamp, the next `RECENT` read first asks for `NOW`.

### Snapshots

`db.snapshot(at, pin_seconds=60)` pins a timestamp, and a thread renews the pin until the snapshot is
closed. If the process dies, the pin expires within `pin_seconds`. The thread leaves a silent node within 10 s, whatever `timeout` is. It replaces a pin that has lapsed, but not one that an operator has removed. With no pin, a read either
gives the right state or raises `TooOldError`. That thread reports a lost pin, and unexpected errors, to the logger `varve`. A forked child that uses a snapshot renews its pin too. The pin
is removed once the parent and every child have closed the snapshot or ended, if one that has closed it still runs. It expires 60 s after a close if none of the others uses it,
and a child that comes later still pins the timestamp again, if that is above the horizon.

A snapshot has `ts`, `get`, `get_many` and `scan`. `scan` takes `prefix`, `from_` or `after`, `to` or
`before`, `reverse`, `keys_only` (every value is then `b""`), `page_rows`, and `where`, `fields` and `parallel`. It asks for each page while
you take the rows of the one before, and holds those two. Pages double from 1,000 rows up to `page_rows`, which is
16,000 by default, or 100,000 rows, or 4 MiB. If its node dies, it goes on at another, with no row skipped or repeated.

### Python's writes

When one copy gets no verdict and a later copy is refused, the first may still be on its way. If the
refusal is `CONFLICT` or `TOOOLD`, the client then spends the token on a commit that writes nothing.
Either that commits, and no copy ever can, or the token is taken, and the write succeeded. A token
that you gave is never spent in this way, so you get `UnknownOutcomeError` instead.

A copy's deadline is `timeout` after its last 16 KiB begin to leave, plus 0.625 s for each whole MiB, but at least 1 s and at most 45. The client counts it from
a node's newest timestamp, so your machine's date does not matter. It raises `UnknownOutcomeError` only 3 s after the last deadline.
A `LATEST` read in any process then settles the write, or gets `LAGGING` while it is stuck on its way to the store. Ctrl-C, or any exception from a signal handler,
waits in the same way, for up to 9 s by default, or 48 s for the largest write. If a handler raises a `VarveError` during a write, you get `UnknownOutcomeError`, with that as its cause. After a second interrupt, or if the process dies, the write can still commit until then.

The exception is a leader that was frozen with its clocks, together with all its deputies: after the thaw it can still accept the write. So the client also asks the nodes, for up to 3 s,
whether the cluster has reached the last deadline.

| On `UnknownOutcomeError` | Meaning |
| --- | --- |
| `settled` | True if it has. Any `LATEST` read then shows for good whether the write committed. |
| `deadline` | That timestamp, or `None` if no copy had one. Hand it to another process: a read at or after it always settles the write. |

After an error that is not `settled`, the same client's changes, and its reads other than at a timestamp, first wait for the cluster to reach the deadline. After `patience` they raise `LaggingError`.

`pin`, `repin`, `unpin`, `pins`, `checkpoint`, `purge`, `step_down`, `nodes`, `info`, `config_get` and
`config_set` are the commands of those names. Those that change a pin, a setting or the leader carry a deadline, as writes do, so they raise
`UnknownOutcomeError` only once no copy can land. `step_down` and `config_set` stop at the first copy that gets no verdict. After such a copy, `pin` and `repin`
keep renewing until its deadline has passed, which takes up to 3 s more than `timeout`. A snapshot's own pin has no deadline, since a late copy
can only keep history for another `pin_seconds`.
