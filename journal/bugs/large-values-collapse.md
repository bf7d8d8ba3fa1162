# Offered more large values than its link carried, a node committed none

State: fixed

Cost: after an upload has stalled, blobs are as small as 512 KiB until a full one has been quick

**Found by** the third independent review of the core, at 100 to 400 Mbit/s to MinIO, with no fault.

**Cause.** Under a backlog each value starts its upload with barely 1.5 s left. Four blobs of up to 32 MiB shared the link, so all landed after their writers had been
refused, and the retries made the next backlog.

**Fix.** The packer measures how much one upload carries in 0.4 s more than the quickest has taken, and makes blobs of that size. A value that is larger by itself must
start that much sooner.

| 100 clients of 1 MiB, at 100 Mbit/s | Commits in 5 s, of the 57 that the link carries |
| --- | --- |
| Before | 0 to 1 |
| Blobs that take 1 s, which left too little for the commit | 20 to 30 |
| As fixed | 39 to 44 |
| 8 clients, which never overload it | 38 to 45 |

A fixed time of 0.4 s would have shrunk every blob on a distant store, however wide the link.

**Tests.** `CrowdedBlobTest.*`
