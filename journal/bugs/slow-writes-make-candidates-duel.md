# Candidates cut each other short on a store that wrote slowly and read quickly

State: fixed

Cost: with latches, after three claims in a row, a candidate that hangs is allowed at least 2 s, and then up to 8 s. A slow knock is followed by another.

**Found by** a model-made test of the core.

**How it showed.** With 16 nodes, and a proxy that held each `PUT` to MinIO for 350 ms, a killed leader was replaced after 20 to 52 s, and ten claims. At 500 ms it was not replaced in 75 s.

**Cause.** A follower timed the store only by its looks at the log, which are reads. So it allowed a rival one lease for about ten writes in a row. It doubled that
only for rivals that it had cut short itself, so each of 15 followers had a turn at the least patience.

**Fix.** The knock before a claim is a write. If it is slower than reads explain, the node keeps knocking until the holder has had that much time for each of its writes.
One quick knock ends the wait, so a stall that has passed delays nothing.

A real MinIO can refuse a knock without touching its disks. So all nodes also double their patience for the claims that they have seen in a row, from the third on.
Claims from before a node started do not count, nor do those that await deputies. With 500 ms, the same test now takes one claim and 6 s.

**What failed.** Counting each rise of the number as one claim left six campaigns where there are now four. A node does not read the log during its own campaign, so it missed the others.
Doubling the lease itself, with deputies too, kept the one node that had outwaited a rebooted panel from standing, in seed 1776.

**Tests.** `SlowWrites.LetTheFirstCandidateWin` and `ThatNoKnockShowsCostAFewCampaigns`.
