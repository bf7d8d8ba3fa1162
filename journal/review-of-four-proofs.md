# A review of four proofs that no server can fix a bug

This is a model-made review, by a model that wrote none of them. Each proof builds two runs that look alike, and each is sound for those runs. Each covers less than the limit that cites it.
Only the fixed gaps were run. The rest comes from reading.

## [An abandoned write lands late](late-writes.md#a-stock-clients-abandoned-write-lands-late)

It proves that a write which was held before it reached the node, with no sign of its client's leaving, must commit. It leaves out:

- A write that has left for the leader when its client resets the connection. The node has the sign, and the leader may judge the write up to 2.9 s after its turn. A message that withdraws it would shrink that to a round trip. **Open.** It was not built: it would travel behind the write on the same link, so it would help only while the leader's queue is long, and `NOTAFTER` closes the whole gap.
- A wait that the node can measure. The limits of 5 s for a pause and 40 s for a backlog are choices. One such wait went uncounted, and is [fixed](bugs/write-waits-at-an-opening-port.md).
- Varve's own client, whose `execute` sent no deadline. That is [fixed](bugs/execute-has-no-deadline.md).
- A second copy with a `TOKEN`, after the token has expired. The request does tell the runs apart. Forgetting it is a choice about space.

## [A lost WATCH](late-writes.md#a-client-loses-its-watch-on-reconnecting)

It proves that a server must commit both transactions or neither. That it must commit the plain one is a premise, and fair for a server of Redis's protocol. It leaves out:

- Two `WATCH` commands under `require-watch`. The same argument holds there, but the same cure would too: a name can now [state how many to expect](bugs/second-watch-hides-a-lost-one.md).
- A refusal by error, only while a watch from the same address is known to be lost. The trial refused with nil, which a program overlooks. An error would be noticed, and would catch some cases, at the price of refusing sound transactions.
- A lost `MULTI`, which `require-multi` now covers.

## [The first init](first-init-on-an-unmounted-volume.md)

It needs every system call to give the same result on both machines, but names only `/etc/fstab` and Varve's own files. It leaves out:

- A mount unit of systemd, and an entry of `/etc/fstab` that goes through a link. Both are [fixed](bugs/mount-points-that-were-overlooked.md).
- Units outside `/etc/systemd/system`, their drop-ins, the maps of a stopped automounter, and an entry whose link the command does not use. These are fixed too.
- An operator who means to join a store. "A flag does not escape this" assumes that B's operator means to make one, which is false of `init --if-needed` or `up` on a further machine. `serve` alone is safe there.

## [Clocks that are all wrong](dates-and-ages.md#no-server-can-fix-clocks-that-are-all-wrong-together)

It proves that an error which every clock shares cannot be seen. The guarantees exclude more, namely the store's and most nodes'. It leaves out:

- A minority with right clocks. That run differs from a healthy one, so dates could be refused. It matches only a run in which the minority is wrong, so serving it is a choice for availability. **Open.**
- A freeze that a trusted host's clock shows, and a shared leap that the monotonic clocks show. Both can be seen, so a wrong answer there would be a bug.
