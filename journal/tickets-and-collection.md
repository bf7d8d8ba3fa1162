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
