# Blobs stayed small once a wide store had become slower

State: partly fixed

Cost: none

**Found by** a tester of [the sizing of blobs](large-values-collapse.md), which caused it.

**How it showed.** With 0.25 s added to each request, 30 loaders of 200 KB values got 3 to 6 MB/s and hundreds of refusals, where they had got 9 to 17 MB/s and none.

**Cause.** The quickest upload of the process's life stood for the store's distance, so every later one seemed to be queueing.

**Fix.** A blob of the least size measures the distance anew.

**What is left.** A blob may take 1 s in all, so where the distance alone is 0.9 s it hardly grows. That has no test.

**Test.** `CrowdedBlobTest.BlobsGrowAgainOnAStoreThatHasBecomeSlowButIsWide`
