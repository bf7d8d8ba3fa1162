# Tickets and collection

## The problem

Any node may upload a blob, and any leader tables, and either may die before the upload is referenced.
Leftovers must be deleted, but "unreferenced" is also true of an upload whose pointer is still on its
way. Deleting by age is wrong for a node that was paused for longer than the age.

## Options

Compared on paper; the second was built.

1. **Tickets as log entries.** A node asks for one, uploads, and the log later closes it. That is a
   round trip before an upload, and a table of open tickets in the state.
2. **Tickets as timestamps.** An object's name starts with the timestamp that its uploader had applied.
   The state has one number: tickets at or below it are closed, and the leader refuses their pointers.

With the second, a committed checkpoint condemns by itself: an object with a closed ticket that the
checkpoint does not use can never be used again. That stays true for ever, so a deposed leader's sweep is
harmless (G1), a sweep that dies needs no recovery, and there is no list of pending deletes to carry.

A fixed grace period would have had to allow for a 64 MiB upload on a slow link, and delayed all space
by that much. Instead each probe reports the node's oldest open ticket, and the leader closes up to the
oldest report. A node that is not heard only gets a refusal, and the client sends the write again.

## A ticket dated just after a pause

The audit paused the leader and a follower for 3.2 s, woke them, and wrote 20 KB at the follower. It got `UNAVAILABLE` six times in six.
The follower dated the blob's ticket by its old View, and the new leader had already closed that ticket. Nothing was lost, but the
upload had not been slow.

A node that lags by over 1 s now waits up to 0.5 s to catch up before it dates a ticket, and the same six writes commit. The two
constants were chosen, not measured. A node that needs longer is still refused.

Uploading again after the refusal would cover that case too, but the write would lose its place among its connection's writes (W5), so it
was not built. We wrongly took the wait to be free: it used up the time to begin the upload, which seed 98035580 found.
