# An overlay was accepted if its disk could not be found

State: fixed

Cost: such a container needs a volume, or `VARVE_ACCEPT_NO_JOURNAL=yes`. That includes an overlay on ZFS, or under a quota that changes its totals.

**Found by** a model-made triage of the known bugs. [The first fix](unsafe-stores-accepted.md) had counted it among the faults that no node can see.

**How it showed.** `init` accepted an overlay on ext4 with no journal, once nothing else was mounted from that disk. No power was cut.

**Cause.** The search for the upper layer's disk began with the verdict "safe". A node cannot see that disk's fault, but it can see that it has not found the disk.

**Fix.** The search begins with a refusal. Refusing every overlay would have been shorter, but would turn away the usual container, whose `/etc/hosts` shows a safe disk.

**Test.** `test_other_mounts_that_a_power_cut_harms_are_refused[hidden layer]`.
