# SCAN behind a balancer, and a count of keys

**Problem.** Through HAProxy, 10 of 10 iterations of `SCAN` failed, since only the node that gave a cursor knew it. `redis-cli --bigkeys` and `--stat` had no count of keys to read.

| For `SCAN` | Outcome |
| --- | --- |
| Put the position in the cursor | Clients parse a cursor as a number, in JavaScript of 53 bits, and a key has up to 4,096 bytes |
| Keep positions in the log | A commit for each page |
| Ask the other node over a peer link | A new service in the peer protocol, for one small question |
| Ask it at its client port, as the status page does | Chosen. Eight bits of the cursor are a hash of the node's name, so about one node is asked. All 10 iterations were whole. |

A page at the node that gave the cursor takes the same path as before. The cursor keeps 45 random bits, so a stale one matches one of a node's 16,384 once in 2 billion tries.

| For the count | Outcome |
| --- | --- |
| An exact one, kept by the leader | Every blind write would have to look its key up |
| A scan | `INFO` is polled, and must read nothing |
| The tables' rows less their deletes | It counts every retained version |
| Those rows, times the share of each table's samples that are current, plus the keys that ingest adds and removes | Chosen. It is exact for new keys in ingest, and counts a key twice from its rewrite until the next checkpoint. |

## Every difference from Redis

**Sizes.** A key has 1 to 4,096 bytes, so the empty key is an error. A value has at most 64 MiB.
`MSET`, `MSETNX`, `DEL` and `UNLINK` take at most 10,000 different keys and 64 MiB of values. A client's
name has at most 256 bytes, and a pattern 1,024. The other limits apply too.

**Errors.** Any command that reads or writes can fail with one of Varve's
error words, such as `LAGGING` or `UNKNOWN`. The messages for unknown commands,
unknown subcommands and protocol errors are worded differently. Before logging in, even an unknown
command gets `NOAUTH`.

**Resent and late writes.** Many clients resend a write whose connection broke, so an `INCR` can apply twice, and a write
that timed out may still commit later. Both happen with Redis too. To rule them out, use `PUT` or
`COMMIT` with `TOKEN` and `MAXTS`. A plain command takes no token, and a deadline only through `WITHDEADLINE`.

**Long pipelines.** A client that sends a whole pipeline before it reads may send 256 MiB, by default. The
rest gets `OVERLOADED`. Writes that wait 40 s for it to read get `LAGGING`.

**`READONLY`** only changes where reads are made. The connection can still write, and reads its own
writes. A pipeline that alternates writes and reads is slower with it.
`READWRITE` ends it even when refused, as inside `MULTI`.

**`SCAN`** returns keys in order and once each, and one iteration sees one timestamp.

- An iteration that outlasts the retention gets `TOOOLD`.
- A cursor works at any node, so behind a balancer too, while the node that gave it runs. Another node asks that one, at its client port,
  with the admin's command `SCANPOSITION cursor`, and answers `UNAVAILABLE` if it is silent. A node remembers its 8,192 newest unused cursors, and as many used ones. Any other is `ERR`.
- `COUNT` is the number of keys to look at, up to 100,000. A pattern that starts with plain text looks
  only at keys with that prefix, and a costly one at fewer keys.
- A range in a pattern compares unsigned bytes, as the order of keys does. Redis 7.0 on x86 takes bytes from
  0x80 for negative, so it differs for a range such as `[a-\xff]`.

`RANGE` keeps nothing on the node, so it suits long scans better.

**Transactions** are atomic at one timestamp, across the cluster.

- Between `MULTI` and `EXEC` go the reads and writes above except `SCAN`, and `PING`, `ECHO`, `SELECT`,
  `INFO`, `TIME`, `COMMAND` and `UNWATCH`. Anything else is refused, such as Varve's own commands,
  `SELECT 1` or `WATCH`, and `EXEC` then gets `EXECABORT`. redis-py's `pipeline()` sends `MULTI`, so use
  `pipeline(transaction=False)` for those.
- At most 100,000 commands and 128 MiB may be queued, and 10,000 keys watched. A transaction that
  writes may name 10,000 different keys, counting those that it reads or watches, and write 64 MiB.
- A command with a bad key is refused when it is queued. `EXEC` with arguments gets `ERR`.
- `EXEC` can fail as a whole with one of Varve's error words, or with `ERR` for one of Varve's limits. It
  fetches uncached rows side by side, but values of 4 KiB and over one after another, within its 4 s and
  0.5 s for each MiB. `MGET` suits many of those better.
- Large reads in a transaction, and writes of many keys, wait for memory. One that writes waits for 3 s at
  most, and then gets `OVERLOADED`.
- `EXEC` gives nil if the horizon has passed the `WATCH`, as well as if a watched key has changed. A
  transaction that creates a key and deletes it again writes nothing, so it breaks no watch.
- After a `WATCH` that got any error, the next `EXEC` gives nil, even if the `WATCH` was sent again.
  `UNWATCH`, `DISCARD` and `RESET` clear that. Unlike in Redis 7.0, a `MULTI` with arguments opens an
  aborted transaction, so that its commands do not apply singly.
- redis-py returns a connection to its pool uncleared after a failed `WATCH`, so the next
  `pipeline().execute()` on it raises `WatchError` once, with nothing applied, and is safe to run again.
- Watches end with their connection, so name one that watches. A node that is stopping waits up to 4 s
  for the `EXEC`, and one that is cut off from the client waits for a minute.
- An `EXEC` that gets an error, or a `DISCARD` that gets `OVERLOADED`, still ends the transaction and its watches. To try again, start from the `WATCH`.
- `SET ... IFEQ` and `DELIFEQ` read, and then commit if the key is unchanged. So does an increment in a
  transaction that fails or undoes another. `NX`, `XX`, `SETNX` and `MSETNX`, in a transaction or with `GET`,
  commit if the key is still present, or still absent. The node retries for 3 s, and then answers `OVERLOADED`.
  That takes other clients that change the same thing more often than the store's latency. No other
  command or transaction fails because of a race.

**In a pipeline,** a transaction overlaps with the writes around it if it has only plain `SET`, `MSET`, `DEL`, `UNLINK` and, from format 4, `INCR`, `INCRBY`, `DECR` and `DECRBY`,
and names each key that it deletes or adds to once. It may have 256 commands, 4,096 words and 64 KiB of keys. At most 63 commands may
delete or add, or fewer if they name several keys. Any other `EXEC` waits for a commit of its own, as do `SET ... GET`, `SET ... IFEQ`, `GETDEL` and `DELIFEQ`. `WATCH` waits for the requests before it.

**Server information.** `HELLO` names the server `varve`, and the version `7.0.0`. Every node reports
`role:master`, since every node takes writes: `varve_role` tells which one leads. `INFO` has few of
Redis's fields, and `COMMAND` only the first seven for each command. `CONFIG` has only Varve's settings, the slow log's and `databases`,
so `redis-benchmark` prints a harmless warning. `CLIENT SETINFO` is accepted and ignored. `TIME` is the node's estimate of the cluster's clock.
`CLIENT LIST` and `KILL` see one node's clients. `KILL` takes an address, or `ID`, `ADDR`, `USER`, `TYPE` and `SKIPME`, and the victim's writes
that had left for the leader may still commit.

**`DBSIZE`** and `INFO`'s `db0:keys` are estimates, which read nothing. A key that has been rewritten since the last checkpoint counts twice, and
among older rows the current ones are found by sampling. `DIGEST` gives an exact count. `expires` is always 0, and `used_memory` is the resident memory.
`redis-cli --stat` and `--bigkeys` work. `--memkeys` and `--hotkeys` do not.

**Framing.** A bulk string must be followed by CRLF. An inline command of three words whose last starts
with `HTTP/` closes the connection, as do `POST` and `Host:`. With a password, a connection that does
not log in within 10 s is closed.
