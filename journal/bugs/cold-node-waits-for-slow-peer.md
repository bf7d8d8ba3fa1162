# A slow peer could fail a read on a node that was still warming

State: fixed

Cost: a warming node asks a late home one more small question, and may have 8 more gets under way at a busy store. The
cache's protocol has a new question.

The simulator found it, and the documents admitted it. A node that lacked its own units never raced the store against a
slow home, because the home was then most likely waiting for the store too.

Racing the store after 1.5 s was tried first. With two cold nodes on a store 0.5 s away it doubled the gets, from 68 to
132, which is the stampede that the rule was there to prevent.

Now the home says why it is slow. Halfway through its head start it is asked whether it lacks the unit, and again at
doubling intervals. Unless it promptly says so, the reader asks the store too. A home that keeps saying so has 2.5 s, which
leaves the store a second. Those two cold nodes make as many gets as before.

Silence cannot be trusted to mean a slow home, since a cold home's link is full of its own fills. So at most 8 such gets run
at once. The limit grows while the store answers within a head start, and falls back as soon as it does not.

A wrong guess was that asking for one byte of what the home holds would do. A large value is a unit by itself, so its
first byte is another unit, and "nothing" also means that the question was never sent.

The four `SlowPeerOfAWarmingNodeTest` tests show it.
