# A new store was made under a known mount point with nothing mounted

State: fixed

Cost: none

A model-made test of backups unmounted the volume of `/data/store`, and restored to `/data/restored`. That succeeded on the disk below, and vanished when the volume came back.

**Cause.** A note of a mount point was read only for the store's own path.

**Fix.** A new store is checked against every note. Another store's counts only if its mount point is empty, since a service's private `/tmp` is a mount too.

**Test.** `test_one_stores_note_guards_its_whole_volume` in `tests/e2e/backup/test_naming_stores.py`.
