# Users, roles and prefixes

**Problem.** One password could do everything, was also what peers proved, and could be changed only with all nodes stopped.
Other stores' reports show how access by prefix goes wrong: a transaction that was queued before a right was withdrawn, and commands that name no key.

## Where the check is

| Option | Outcome |
| --- | --- |
| On the words of the request, by the table's key places, as Redis does | `COMMIT`, `RANGE` and `SCAN` have none, and would pass unchecked |
| In `Session`, which all reads and commits go through | It cannot be skipped for rows, but it sees nothing of `SLOWLOG` or of a command that takes a View, and a transaction would be refused only at `EXEC` |
| On the key places and on the planned `Read` or `Commit`. Any other command is refused unless it says that it has no keys, or checks them itself. | Chosen. A command that is added with no thought of prefixes fails closed, and one with no role does not compile. |

A test sends every command of the table as a user with prefixes, and fails if the table has one that it does not know.

**A wide range is refused, not narrowed.** Narrowing is kinder to `SCAN 0`. But a backup, an export or a digest would then succeed with a part of the data,
and two users would get different answers at one timestamp.

**Cost.** A request loads one atomic number, to see whether the users have changed, and compares a role. Keys are compared only for a user with prefixes.
Under pipelined `GET`s from memory, `perf` put 0.18 to 0.24% of a node's samples in the two checking functions with no users (three runs), and 1.0% for a user
with three prefixes (two runs). That leaves out the inlined load and `memcmp`, and the machine was busy.

## Pins and tokens

Neither has a key. Left shared, one user could end another's pin, or take its next token and so block its write.

| Option | Outcome |
| --- | --- |
| Store an owner with each | It needs format 4, and a leader of 0.4.0 would drop it |
| Unguessable pin ids | Whoever learns an id can still end the pin, and `PINS` could list nothing |
| Mix the user's name into the token, and into the top 20 bits of the pin's id | Chosen. Nothing stored changes. Two names in a million share those bits, and the users file then refuses the pair. |

Tokens go by the name alone. Making only those of users with prefixes their own was the first plan, and is wrong: a write that is sent again after its user
gained a prefix, or to a node that has not yet read the new file, would apply twice.

## The peers' secret

| Option | Outcome |
| --- | --- |
| The store's secret alone | Whoever can read the store could join and write. Allowed only on loopback. |
| An admin's password, from the users file | No new file, but a change of that password could split the cluster, and a client holds it |
| A file with a secret on each line, the first for dialling | A change takes three rounds over all nodes |
| One secret, with the one before kept until the next SIGHUP, and a second dial if the first is refused | Chosen. It also carries a change of the password in a cluster with no such file, and the roll from 0.4.0. |

The password file stays one password. With one on each line a change would need no users file, but a password that has two lines today,
as `openssl rand -base64 64` makes, would stop working.

The status page asks the other nodes at their client ports. Where there is no password file it logs in as a built-in user, whose password is made from the
store's secret and the peers'.
