# Asking whether an object exists, and sending a create only once

A leader goes on only while no successor's claim exists, and a successor ends the old log at the first record that does
not exist. One false "absent" loses acknowledged writes in either place. Both used a get, and MinIO with two of four
drives failing can answer a get with 404 `NoSuchKey`. In the same trials it answered every `HEAD` with 503. So the store
has an operation for this question alone, `Exists`.

## On S3

| Option | Verdict |
| --- | --- |
| A get | The fault above |
| A listing | 10 ms on MinIO, where a 404 takes 0.4, and MinIO leaves out objects that it cannot read |
| A `HEAD`, with any 404 as absent | The first plan. But it has no body, so it is weaker than a get in one way: a proxy with no route, or a MinIO whose bucket has gone with its drive, also says 404. |
| A `HEAD` and a get, always | Twice the requests, after every record |
| **A `HEAD`, and a get only if its answer is in doubt** | One request on Amazon and MinIO |

A 404 is the store's own if it has `x-amz-request-id`. MinIO also names the error in a header, which must then be `NoSuchKey`.
Without the id, a get must say `NoSuchKey` as well. Amazon's 404 for a deleted bucket still counts as absent, which is true.

The missing body had a second effect, found by reading the code. A node whose clock is 15 minutes out learns so from
`RequestTimeTooSkewed`, and a `HEAD` gets only a bare 403. So a refusal is followed by a get too, which corrects the clock
or gives the message, and then by one more `HEAD`.

The log's looks have their own thread and connections. Otherwise 32 stalled creates would hold them up.

## In a directory

It is a `stat`, and only `ENOENT` is absent. The store's directory must also still be at its path: a process keeps the old one
open after a copy has taken its place, and would never see a claim there. The log's looks have four threads of their own,
since its other eight may all be in `fsync`. A `stat` on the caller's thread would be quicker, but blocks on a hung mount.

## A create that is sent once

An election's claim must not land a second time, in case the store lets it replace a rival's. `Create` on S3 could repeat
itself in four ways: a hedge, a copy to the host's next address, a retry, and libcurl's own resend when a connection from
its pool dies without an answer. Nothing reports the last. libcurl does that only on a connection that it has used before, so
`CreateOnce` opens a new one, at the price of a handshake in each election. A directory needed no change: it writes a
file again only if the first never got its name.

A proxy that repeats a `PUT` by itself is beyond this.

Tests: those named `Look...` and `CreateOnce...` in `tests/store/`.
