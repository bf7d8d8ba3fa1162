# A host clock that stops with the guest was trusted

State: fixed

Cost: on Hyper-V, and where `vmclock` is the only host clock, fresh reads make the round trip that they make without one.

**Found by** a model-made review of Linux's sources. No machine at hand has any of these devices, so nothing was reproduced.

**Cause.** A node that can read its hypervisor's clock trusts its lease, since that clock shows a freeze at once. Four PTP drivers were taken for such
clocks by their names alone. With two of them, a leader that was frozen and replaced could serve stale reads after the thaw.

| Driver | Each reading is | Trusted now |
| --- | --- | --- |
| `ptp_kvm` | A call to the host, which reads its own wall clock | Yes |
| `ptp_vmw` | A call to the host. That side is closed, and VMware describes it as the host's system time. | Yes |
| `hv_util` | The host's last message, plus what the guest's reference counter has counted since | No: that counter stops with the guest, and the next message may come after a read |
| `ptp_vmclock` | A sample in shared memory, plus what the guest's cycle counter has counted since | No: it is right only if the host renews the sample before each thaw, which the driver does not show |

**Fix.** Only the first two are used, by their exact names. A hypervisor that is itself a guest, and is frozen with its clock, is still beyond them.

**Test.** `HostClock.IsOnlyOneThatAsksTheHostForEachReading`.
