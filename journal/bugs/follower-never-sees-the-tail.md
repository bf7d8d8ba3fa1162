# A cut-off follower that kept up with a busy log refused RECENT

State: fixed

Cost: a replay asks its peers for records one poll later.

**Found by** a tester of the core.

**How it showed.** A follower 40 ms from the store was cut from a leader that wrote 450 records a second. It stayed about a second behind, and
gave `LAGGING` for all 60 `RECENT` reads.

**Cause.** With no leader, only an empty slot makes a node fresh. Before each 32 records, a replaying node made two gets in a row to see
whether it might ask its peers. Within 544 records of the end it did so every time, and so read at a third of its speed. It settled there, and never saw the end.

**Fix.** Those gets go beside the reads, and count for the next poll. The tester's follower is then 0.13 s behind, and answers every read.

**Test.** `DistantFollowerThatIsCutOff.ServesRecentWhileItKeepsUpWithABusyLog`.
