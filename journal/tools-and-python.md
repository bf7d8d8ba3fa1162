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
