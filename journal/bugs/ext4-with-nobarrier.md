# A store on a mount with `nobarrier` was accepted

State: fixed

Cost: `init`, `serve`, `up`, `backup` and `restore` exit with 2 on such a mount of ext4, until it has `barrier` or `VARVE_ACCEPT_NO_JOURNAL=yes` is set.

**Found by** a review of the documents, which only told the operator to avoid it. No loss was reproduced.

**Cause.** With `nobarrier` or `barrier=0`, `fsync` does not flush the disk's cache, so a power cut can lose acknowledged writes.

**Fix.** The check that refuses [ext4 with no journal](ext4-with-no-journal.md) refuses this too, and the same switch accepts it, as for a cache with a battery.
It reads `/proc/fs/ext4`, which also shows the option where `tune2fs -o` has made it the default. Other file systems are not examined.

**Test.** `test_ext4_with_no_barriers_is_refused` in `tests/e2e/durability/test_no_journal.py`.
