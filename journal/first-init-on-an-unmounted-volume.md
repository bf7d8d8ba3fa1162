# No program can catch the first `init` on an unmounted volume

If a store's volume is not mounted, its path is an empty folder on the disk below. A cluster that is made there lacks
the volume's data, and is hidden once the volume is back.

## The proof

Take two machines on which Varve has left no file, and whose `/etc/fstab` does not name the volume. Each runs
`varve init --if-needed --store /data/db`, and `/data` is an empty folder of the root disk.

| Machine | Its operator means | The right outcome |
| --- | --- | --- |
| A | To keep the store on the root disk | Make a cluster |
| B | To mount a volume on `/data`, by hand or by an orchestrator, which has not happened | Refuse |

They differ only in the operator's mind, and in a volume that is not attached. So the arguments, the environment and the
result of every system call can be the same on both, and any program then does the same on both. It must succeed on A,
or nobody could make a store. So it succeeds on B. The same goes for a first `backup` or `restore`, and for a node
with an empty cache directory that is then pointed at that cluster.

A flag does not escape this. If A's operator must add `--new`, so does B's, who also means to make a store.

## What can be closed

The proof needs the machines to look alike. Each of these tells them apart, and is used.

| Sign | Stops | Is missing when |
| --- | --- | --- |
| `/etc/fstab` or [a mount unit](bugs/mount-points-that-were-overlooked.md) names the mount point | `init`, `up`, `backup`, `restore` | Something else mounts the volume |
| A note in the user's state directory, from an earlier run | The same | The user has no lasting home, or a container is given the host's bare mount point |
| The note in a node's cache directory | `serve`, `up`, `init --if-needed --cache-dir` | The node is new, or has no cache directory |

The first two date from [the first report](bugs/unmounted-store-taken-for-new.md), and the last from
[the second](bugs/old-cache-new-cluster.md).

The proof holds only for a command that must make a store. `init --if-needed` need not, and [no longer does so in a directory](bugs/boot-script-makes-a-cluster.md).
