# A write that its leader never confirmed was dated by its landing

State: fixed

Cost: if a leader dies without logging a write's confirmation, dates are refused from that write to the next leader's start. So are ages that fall over about 4 s into that time.

**Found by** a model-made test of the core, with two deputies and MinIO down for 42 s.

**How it showed.** `LATEST` gave the old value for 30 s. Afterwards every date in those 30 s gave the new one. After a restart of every node, a lone node's dates were 4.9 s early.

**Cause.** The record had landed, but its leader never heard so, and logged no late confirmation. The next leader kept the record, and dated it by the store's listing.

**The first fix** had a node note until when it was current without a batch, and date the batch no earlier. A successor that had been down or cut off knew nothing of that.

**Fix.** Such dates [are refused](../dates-in-doubt.md), and ages leave the write out or are refused.

**Tests.** `NeverConfirmed`, `DatesAfterAPause`, `ExactDates.AreRefusedThroughAStallThatDeputiesOutlast`, and the simulator's check that no date or age shows a write that a later `LATEST` read lacked.
