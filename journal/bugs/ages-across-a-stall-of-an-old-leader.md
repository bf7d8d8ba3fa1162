# An age shows a write too soon, across a stall under a leader of 0.3.0

State: open

Cost: none yet

**Found by** a model-made test of a rolling upgrade, with the store frozen for 4 s.

**How it shows.** A new node's age that falls in the stall shows a write 3.5 s before `LATEST` did, as 0.3.0's own do. That lasts until the stall has left the retention.

**Cause.** 0.3.0 does not log that a batch was late. A new follower that saw it forgets it once the batch counts as dated, and any other node has only the log.

**No fix was tried,** for lack of time. Only refusing every age from before the upgrade would be right on every node, and programs that follow 0.3.0's manual read those.

**Test.** `AgesUnderRelease030.OpenBugShowAStalledWriteTooSoon` shows the forgetting in one View, with no old node.
