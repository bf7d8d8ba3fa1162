# A review of users, owners and copies

A model-made review, by a model that wrote none of them. It acted as an operator and that operator's users, on real processes on one machine. The machine was very busy, so no time was judged.
The first runs were at 33dfbdfd, and the last had the fix below. The reviewer wrote that fix, and nobody else has checked it.

## What broke

| Scene | Result | State |
| --- | --- | --- |
| A store is copied with hard links, or from one new ext4 volume to another | Both led, and both inserted one key. | [Open](bugs/copy-with-the-same-inode-forks.md) |
| A `SCAN` moves between nodes while the peers' secret changes | `UNAVAILABLE` | [Fixed](bugs/scan-fails-while-the-secret-changes.md) |
| A reader opens `/status.json` | It sees everybody's pins, which `PINS` hides from it. It cannot end them. | Open. The manual now says so. |
| Anybody opens `/metrics` | It has the number of keys and the data's size, which `INFO` hides from a user with prefixes. It also has the cursors' names, which start with such users' prefixes. | Open. The manual now says so. |

## Users

**Promises.** A user with prefixes sees and changes no key outside them. A reader changes none. Pins, tokens and cursors are each user's own, and administration is an admin's.

**Method.** Three nodes had ranges with owners. Five users sent random commands to all of them: alone, in pipelines, in `MULTI` and under `WITHDEADLINE`.
The users were a writer, a reader and an admin with prefixes, a reader of everything, and a writer with no prefix at all. Their keys and bounds lay on both sides of each prefix's ends.
They also used the admin's `SCAN` cursors, pins and tokens. Marked keys and values, and 12,000 deleted rows, lay just outside each end of one prefix.

| Check, over 54,111 commands in two runs | Result |
| --- | --- |
| A reply or an error has a marked key or value, or a password | None |
| A row, a change, a page's `next` or a cursor's name lies outside the prefixes | None |
| Keys, cursors, pins or settings outside them have changed, or any key after only readers ran | None |
| A command for admins was allowed | None |
| A right outlasts `AUTH` as another user or `RESET`, or is won by a failed `AUTH` | None, in eight fixed scenes |
| The status page opens with no password, or for a user with prefixes | No |

About half of the commands got `NOPERM`, and a tenth `ERR`.

## Changes under load

| Scene, run twice on four nodes | Load | Failed or wrong |
| --- | --- | --- |
| With TLS: a user's password, the peers' secret with handovers midway, the certificates, and then the authority | 10,556 rounds of checked counters, by redis-py and the Python client, on kept and on new connections | 0 |
| With a password: the real 0.4.0 rolls forward, back, forward with users and a peers' secret, back, and forward to `UPGRADE 4`. Each restarted node then leads. | 9,209 rounds of a commit and a checked read, by the Python client | 0 |

Both releases' `status` worked at every step. A user's token and pin held when 0.4.0 and the new release led in turn.

## Owners

**Promises.** A dead, slow or wrong owner costs no answer. The Python client reads its own writes, `RECENT` never goes back, `LATEST` is fresh, and a read at a timestamp is exact.

**Method.** Seven nodes in two zones had 16 MiB of disk cache each, for about 24 MB of tables and some large values, on `blob_server`. Four routing clients wrote pairs of keys in distant ranges, and read them at once.
Every request and reply was recorded, and checked afterwards against the acknowledged writes. An `export` ran into each fault, and a last scan checked every key.

The faults were kills, stops, short and long pauses, the leader's death, the loss of a zone, a node that came back in the other zone, zeroed and garbled cache files, and another cluster's node at an owner's address.

| Three runs | |
| --- | --- |
| Faults | 57 |
| Commits | 26,462 |
| Reads, and their rows | 143,431 and 276,065 |
| Exports | 57 |
| Errors, and broken promises | 0 and 0 |

**This does not test the client's own guard.** A fourth run switched off the check by which the client rereads an answer that is too old, and broke no promise either.
So did a scene with an owner that could reach only the store, since that owner waited for the next record before it answered. No owner was ever behind when it replied.

## Not tried

- The fixes of reads that passed an overdue write.
- Copies of a store on S3, on XFS or on another machine.
- Cut links between owners, MinIO as their store, and `durability deputies`.
- The withdrawal of a right under load, and what a user can learn from timing or from `INFO`'s counters.
