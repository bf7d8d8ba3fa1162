# A node took the store for rolled back after a late record had replaced a fence

State: fixed

Cost: One more get in each collection, for an ended epoch that has late creates above its fence. An epoch whose fence was replaced may keep a lost election's fence as well as its highest record.

**Found by** a trial of the simulator in which any create could replace any record or fence. A tester found the first fix incomplete, on real processes.

**How it showed.** A dead leader's last record landed late, and the store let it replace the fence that had ended its epoch. After that epoch had been
collected, a node that had slept through it all said that the store was rolled back, and stopped. Nothing was lost.

**Cause.** A node that misses its last record takes it for collected if anything lies beyond it in its epoch, since the fence stays (L3). Collection
looks for the fence from the top down. When it found none, it kept the epoch's lowest record, which lies before the node's.

**Fix.** If an ended epoch has no fence, collection keeps its highest record, which lies in the fence's slot or beyond.

**The first fix was incomplete.** A lost election's fence can land late, in a slot that has been collected. Collection took that one for the fence that
ended the epoch, and deleted the highest record. It now keeps the highest record too, unless the fence that it found names an epoch that began: the
collector's own, or one with a record in the listing. Each fence draws its successor's epoch anew, so a loser's names none. This only ever keeps more.

Asking whether a higher record confirms the fence's slot would not do, since the records may all have been in flight together.

**Test.** `FenceUnderALateRecord.IsNotTakenForARollbackOnceTheEpochIsCollected` stops with that error without the fix.
`FenceUnderALateRecord.IsNotTakenForARollbackIfALostElectionsFenceLiesBelow` does so with the first fix alone, and
`LogTest.CollectionKeepsTheHighestRecordAboveAFenceThatBeganNoEpoch` shows the records that are in flight together.
