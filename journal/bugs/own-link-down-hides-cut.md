# A node did not notice a cut if its own link was down

State: fixed

Cost: none

The third independent review of the clients found it. The node's interface was down for 20 s while each of 200 connections had a reply pending.
Their clients gave up a write and stored a newer value by another way. After the cut, 173 of the old writes committed over those.

Silence behind a shut window proves nothing, and the node took any unsent bytes with none in flight for a shut window. A kernel that has no route, or
whose firewall refuses output, is in that state too, and it sends no probes of its own while bytes are queued.

The window now counts as shut only if it is too small for the next segment. A cut behind a window that really is shut went unnoticed as well. There
three unanswered probes of the window now count. They grow up to 2 min apart while a client rests, so that can take long, as the manual says.

Tests: `Silence.GoesOnWhileThisMachineCannotSend` in `tests/net`, and `test_a_write_that_comes_after_a_cut_behind_unread_replies_is_dropped` in `tests/e2e/writes`.
