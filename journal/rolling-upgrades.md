# Optional fields, and upgrades that roll

## The problem

Every release so far has had to stop all nodes. Structs were bare lists of fields, so one more field in a message meant a new peer protocol, and two
protocols refused each other. Stored structs could grow through `Added<>`, but an older reader refused the new fields, and the trick worked only before
a field that never starts with a zero byte. The first new leader also marked the store at once, so there was no way back.

## Optional fields

| Option | Verdict |
| --- | --- |
| A tag on each field, as in Protocol Buffers | Not built: a byte and a branch more for each field of each mutation, on every node. |
| A length before every struct | Not built. Timestamps and mutations are structs too. |
| Ignore the bytes at the end of a message | Only the outermost struct could grow. The state lies inside a batch and a manifest. |
| **A marker, after which the fields follow their total length** | Chosen. It takes one byte, in the structs that have it. |

`Added<>` left out fields that had their default. The marker does not, so fields need no `==`, and a changed default cannot change what old bytes mean.

`Op` has no marker, since stored tokens hold a hash of its encoding: with one, a write that was resent across the upgrade would not match its token.
Mutations and verdicts have none for speed. Their batch can carry a list beside them.

Versions 1 and 2 of an envelope were read alike, so the checksum left the version out. Now the version chooses the layout, and the checksum covers it.
Old objects are read through frozen copies of their structs. A decoder that ignored markers would have been shorter, but would have tied old stores to
structs that go on changing.

The fuzzers' saved crashers stopped decoding, so their test would have passed whatever the code did. They are now built from the structs.

## Two numbers

| | Who decides | A release raises it when |
| --- | --- | --- |
| A link's version | Its two ends take the newest that both speak | It adds a kind of message |
| The cluster's format | The operator, with `UPGRADE` | It must rely on a new stored field |

An older node drops the fields that it does not know when it leads and writes the state again. So before `UPGRADE` a new field can only be a hint.

The format is in the logged state, so each checkpoint carries it too. The leader refuses `UPGRADE` while a node that it has heard from in the last 10 s
cannot read the format. That spares the operator a mistake, but safety does not rest on it, since there is no fixed list of members. Whatever reads a
batch or a manifest checks the format in it, and a node that is too old exits without applying it.

The command was to be `CONFIG SET format`. But every setting is a duration, can be changed back, and is copied into backups from `CONFIG GET`.

## The test

`varve-next` reads format 4, speaks protocols 6 and 7, and has a further field in manifests and in every message to the leader. Adding that field to the
headers would rebuild most of the program. Instead three sources are compiled again with overloads that write and read the longer structs. They count
what they meet, so the test can show that both shapes were exchanged.

`test_upgrade.py` rolls three nodes forth, back and forth again under checked writes and reads, with each release leading the other, and then confirms.
Its first run found two faults:

- A backup by the new tool was in the new format before `UPGRADE`, so the old release could not restore it. Backups now stay in format 3.
- The old `verify` passed a store whose log had raised the format, because it dropped every error of a batch that was not damage.

Not covered: the simulator runs one build, and `varve-next` adds no kind of message, so only unit tests look at the version that a link agrees on.
