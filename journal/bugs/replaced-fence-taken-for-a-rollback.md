# A node took the store for rolled back after a late record had replaced a fence

State: fixed

Cost: One more get in each collection, for an ended epoch that has late creates above its fence.

**Found by** a trial of the simulator in which any create could replace any record or fence. It has not been shown on real processes.

**How it showed.** A dead leader's last record landed late, and the store let it replace the fence that had ended its epoch. After that epoch had been
collected, a node that had slept through it all said that the store was rolled back, and stopped. Nothing was lost.

**Cause.** A node that misses its last record takes it for collected if anything lies beyond it in its epoch, since the fence stays (L3). Collection
looks for the fence from the top down. When it found none, it kept the epoch's lowest record, which lies before the node's.

**Fix.** If an ended epoch has no fence, collection keeps its highest record, which lies in the fence's slot or beyond.

**Test.** `FenceUnderALateRecord.IsNotTakenForARollbackOnceTheEpochIsCollected` stops with that error without the fix.
