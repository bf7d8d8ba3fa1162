# Refused writes end fresh reads in a stall, despite deputies

State: fixed

Cost: none

**Found by** a model-made check of clients' recorded requests.

**How it shows.** The store stalls while clients go on writing. After about 300,000 refusals the leader steps down, and fresh reads get `LAGGING`. At 25,000 writes a second that takes about 15 s.

**Cause.** Each write that expires adds a refusal to the open batch, which cannot be sealed. At 64 MiB `Sequencer::Run` stops counting vouches, though nobody awaits those refusals any more.

**Fix.** A node whose leader has deputies, and has added nothing to the log for 5 s, sends it no more writes. They get `NOLEADER`, which unlike `UNKNOWN` leaves no doubt. To drop refusals at the leader was rejected: a write with no verdict is sent to the next leader, where it could pass a later one.

Reads still end 30 s into a stall, which [a takeover relies on](takeover-of-a-live-panel.md).

**Test.** `SoundPanel.OutlastsAFloodOfWritesInAStall`. `LogsThatTheStoreHasStalled` covers a second find, that such a leader logged nothing.
