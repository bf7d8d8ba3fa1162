# A node on an image of a live member's disk allowed stale reads

State: fixed

Cost: with deputies, if the machines of the whole panel reboot with no clean stop, the next leader waits 32 s

**Found by** the model of deputies, where it became an assumption. On real processes, with a deputy's cache on an ext4 image that was copied, the old leader went on answering after a write to the new one.

**Cause.** Whoever could lock a ledger took the processes in it for dead. But a lock keeps out only the processes of one kernel, on one device.

**Fix.** An entry also holds the boot's id and the device's number. If both are the same, the death is certain. Otherwise it is only probable, and a candidate closes the gate and outwaits the panel, as `takeover` does.
Each node claims once in that wait, and keeps its own count across campaigns, so that rivals neither pile up claims nor start each other's wait again.

[The design](../deputies.md#a-copied-disk) had argued that no fix can exist, since a reboot and an image look alike. They do, but that shows only that both must be treated alike. It was written before a panel could lapse.
A clone of a machine with its memory holds the running process itself, and is beyond this.

**Tests.** `test_an_image_of_a_live_members_disk_allows_no_stale_read`, `Dismissing.AnImageOfALiveMembersDiskAllowsNoStaleRead`, `ARebootOfEverythingNeedsOnlyTime`, and the model without `D4_NOT_BY_IMAGE`.
