# Each cold start stopped the horizon for a whole retention

State: fixed

Cost: the horizon trails by the time with no leader within the last retention

**Found by** a model-made review. One node with a retention of 5 s, restarted every 3 s, never freed a version.

**Cause.** The state kept only the time of the clock's last step, so nothing before it had a known age until a retention after it.

**Fix.** Retention is counted on the steady clock, whose reading at each timestamp is in [the timeline](../dates-and-ages.md). An upgrade from format 2 still stops the horizon once, since the old state lacks that.

**Test.** `Restarts.NeitherStopTheHorizonNorHurryIt`
