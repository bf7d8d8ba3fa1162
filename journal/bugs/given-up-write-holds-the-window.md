# A write that was given up held up its node's other writes

State: fixed

Cost: none

The simulator found it, as `OVERLOADED` from a healthy node half a second after the last fault.

A write had been sent to a leader that was then deposed, and its client hung up. The node rightly did not send it to the
next leader. But it kept the write, with its room in the window and the queue, until its 3.5 s had passed. With a small
window no other write could go meanwhile.

A write that will never be sent is now refused at once.

`Refusals.SpareAWriteBehindOneThatWasGivenUpInAFailover` shows it.
