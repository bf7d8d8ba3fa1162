# A directory whose clock was slow cost dates and ages at a cold start

State: fixed

Cost: timestamps are behind by the directory's error until other nodes are heard

**Found by** a model-made test of [the fix for a fast clock](fast-clock-at-a-cold-start.md), with a directory 1.05 to 1.2 s slow.

**Cause.** The first leader started from the directory's time. The other nodes then forced a step, which put the dates since the start in doubt and ended all ages there.

**Fix.** In [the timeline](../dates-and-ages.md), those timestamps are simply known to be behind, so dates are translated, and an age may cross a step of under 5 s. The first leader still starts from the earlier
clock: alone, it cannot tell a slow directory from its own clock being fast.

**Test.** `Restarts.OnAStoreThatIsALittleSlowCostNoDateOrAge`
