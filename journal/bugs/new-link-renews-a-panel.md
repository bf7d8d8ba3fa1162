# A deputy that was enlisted again began its 30 s anew

State: fixed

Cost: none

**Found by** a reading of the code, and at the same time by a model-made test of the core, which paused each deputy for 0.6 s during a `takeover`. The old panel then served stale reads for 14 s.

**Cause.** A new link counted from its enlisting, since its panel was thought to need a later look before it could sit. But in a stall the old panel still sat, and took any link to the same process.

**Fix.** A process that the last record names has one link, which dials again and keeps its count. No second one is made.

**Test.** `Dismissing.AMistakenTakeoverAllowsNoStaleReadAfterThePanelsLinksWereReset`.
