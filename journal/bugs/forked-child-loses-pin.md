# A forked child lost its snapshot when the parent closed it

State: fixed

Cost: two descriptors for each snapshot that is open at a fork, whose pin lasts up to 60 s more while a child lives; a pin of over 60 s is renewed every 10 s

The second independent review of the clients found it, in [the fix for the other direction](child-exit-unpins-parents-snapshot.md).
The child was to pin again once the parent had removed the pin, but it learnt of that only at its next renewal, up to 10 s later.
If a checkpoint moved the horizon meanwhile, every read got `TOOOLD`.

The second pin is gone. A process that has forked, or has borrowed the pin, shortens it on closing and does not remove it, so it
lasts for as long as anybody renews it. Leaving it alone would have been simpler, but a pin of a day would then hold the horizon for a day.

The first form of this shortened the pin after any fork. The independent review of the fixes then forked a worker inside each of a loop's snapshots, and used up the
cluster's 1,024 pins in 21 s. The processes now share a socket, which tells the last to leave that it may remove the pin.

`test_a_child_keeps_a_snapshot_that_its_parent_has_closed` shows it. Its earlier form waited for the child's pin, and so allowed the gap.
