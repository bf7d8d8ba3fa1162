# Refused writes end fresh reads in a stall, despite deputies

State: open

Cost: none yet

**Found by** a model-made check of clients' recorded requests.

**How it shows.** The store stalls while clients go on writing. After about 300,000 refusals the leader steps down, and fresh reads get `LAGGING`. At 25,000 writes a second that takes about 15 s.

**Cause.** Each write that expires adds a refusal to the open batch, which cannot be sealed. At 64 MiB `Sequencer::Run` stops counting vouches, though nobody awaits those refusals any more.

No fix has been tried.

**Test.** `SoundPanel.OpenBugStopsReadsInAStallOnceRefusalsPileUp`.
