# Mounts that remember a missing file were accepted

State: fixed

Cost: a store or a backup store cannot be written on SMB, 9p, CephFS or any other file system that is not on the list, even one that would be safe.

**Found by** a model-made review of Linux's sources. The test machine's kernel has neither SMB nor NFS, so no loss was reproduced.

**Cause.** The check named the bad mounts, FUSE and NFS without `lookupcache`, and accepted the rest. But SMB's client answers "missing" from its cache for a
second, so a leader can overlook its successor, and a successor the last record. NFS with `nocto` opens a folder without asking the server, so its listing can be old.
With `softreval` it falls back on its cache when the server is slow.

**Fix.** The check names the good ones: local file systems, where one kernel sees every change, and NFS with the right options. Adding SMB to the bad ones would
have left the next such file system for a user to find. A trial cannot tell either, since a machine's own creates update its own cache. Cluster file systems
such as CephFS keep their caches right by leases or locks, but nothing here shows that those hold for a machine that was frozen.

`verify` and `restore --from` read any kind, so a backup that is already on such a mount still opens.

**Tests.** `Mount.*` in `tests/store/directory_test.cc`.
