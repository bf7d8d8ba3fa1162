# A node with a wrong clock exited when it asked about versioning

State: fixed before any release had it

Cost: none

**Found by** the fault run on MinIO. A node whose clock was two hours slow restarted while the store's replies were lost, and exited with "MinIO does not say whether the bucket keeps versions".

**Cause,** from reading the code, and shown on a mock. Errors of [that question](proxy-hides-versioning.md) were not read, so that a denial would not count against the key. `RequestTimeTooSkewed` then looked like a denial too.
Earlier requests usually correct the clock, but here their replies had been lost.

**Fix.** The errors of questions about the bucket's settings are read like any other, and only `AccessDenied` is set aside. The question about expiry rules had the same flaw, and gets the same cure.

**Test.** `Trial.AsksAgainAboutVersioningIfItsClockWasWrong`.
