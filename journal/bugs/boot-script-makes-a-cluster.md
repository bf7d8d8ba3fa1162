# A boot script made an empty cluster on a volume that was not mounted

State: fixed for `init --if-needed`. A plain `init`, `up`, a first `backup` and `restore` are still taken at their word.

Cost: a store in a directory needs one `varve init` by hand before a script may rely on `--if-needed`.

**Found by** a model-made triage of the known bugs, which questioned [the proof that it could not be fixed](../first-init-on-an-unmounted-volume.md).

**How it showed.** On a new machine with no sign of the volume, `init --if-needed` made a cluster on the disk below, and a node served it as empty.

**Cause.** The proof shows that no program can tell a bare mount point from a new store's folder, and assumes that the command must succeed on the second. That holds for an operator who means to make a store.
Whoever gives `--if-needed` does not know whether one exists, and the manual advised it for every boot.

**Fix.** `--if-needed` makes no cluster in a directory, nor the directory. It exits with 1, so that a service tries again. A bucket that is out of reach gives an error and does not look empty, so there it is unchanged.
`varve up` and the benchmarks pass an unlisted flag to keep making their own stores. They keep their other guards.

Deleting the option was rejected, since several hosts that start on one bucket need it. `backup` is unchanged, since a chain on the wrong disk costs the cluster no row.

**Test.** `test_no_store_is_made_where_an_unknown_volume_is_missing` in `tests/e2e/backup/test_naming_stores.py`.
