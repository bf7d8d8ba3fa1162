# With deputies, a long stall ends fresh reads, and nobody succeeds a panel that is gone

State: open

Cost: none

**Found by** a model-made test of stalls under writes, and the design of deputies.

**How it shows.** Fresh reads get `LAGGING` once the store has stalled for 30 s. And while the leader and all its deputies are out of reach, no other node leads until an operator runs `varve takeover`.

**Cause.** A panel serves reads without asking the store, and to the other nodes a dead panel looks like one that is cut off and still serving. So they must not take over. An operator can be wrong about that too,
which is why [a panel stops 30 s after its last look at the store](takeover-of-a-live-panel.md), and `takeover` waits that long.

**What lost.** A panel with no such limit was 0.3.0's, and a mistaken takeover then gave stale reads. Nodes that took over by themselves after the 30 s were not built: they would
give stale reads with nobody's word, if [every member's clock stood still](every-clock-stopped.md).

**Tests.** `WithDeputies.OpenBugFreshReadsEndInALongStallOfTheStore` and `WithDeputies.OpenBugNobodySucceedsAPanelThatIsGone`.
