# Followers of a dismissed leader understated their lag

State: fixed

Cost: with deputies, a follower's lag reads up to 50 ms higher

**Found by** the audit with deputies, on MinIO. Followers gave a lag of 1 ms while they lacked a write that the next leader had acknowledged. And `/readyz` stayed 200 for a second too long after a panel had lapsed.

**Cause.** A leader answers probes for a lease after its last look. One that has lost the store is not replaced much sooner than that. But deputies vouch up to the moment of their dismissal.

**Fix.** With a panel, a reply counts only as of the leader's last look or vouch.

**Test.** `make audit-deputies`: `readiness` in every run, and `lag-is-honest` in some.
